# A backlog made events dearer in a large cluster

**Found** in the counters and profiles of [runs among starved machines](../starved-holders.md), which has the figures.

**Causes and fixes.**

- One host's backlog took every node off the beat. It now hurries only its own node (`TestABacklogInALargeClusterHurriesNoOtherNode`).
- A hurried host rested for up to 20 ms, although its frames waited for their bundles anyway. It no longer does (`TestAHostWhoseFramesAreBundledKeepsNoLongStride`).
- A new leader read over 1,000 entries for each commit that was repeated to it. It now reads them once. That changes no behaviour, so only profiles show it.

Both tests fail without their fixes.

**Cost.** The homes now keep their steps for a host with a backlog, so its commits take as long as any other's. We did not measure how fast such a host catches up.
