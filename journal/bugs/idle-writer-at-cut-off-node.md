# An idle writer stayed at a node that was cut off

The Go client's author saw it on reading, and a tester showed it. No release had it.

**How it showed.** A service had one open response and no events. Its node, one of three, was cut off from the others. The caller then made 10 true violations, and all 10 were `inconclusive`, with a Go service and with a Node.js one.

**Cause.** Questions reach a writer through its node. The writer sends a frame with no notes each second, but the node acknowledged that without a look at its own health.

**Fix.** A node that gets no answer from half of the holders answers such a frame with retry. Both clients already leave a node that does so.

| option | why not |
|---|---|
| Refuse whenever `/readyz` names a trouble | A full disk is one, and questions pass such a node. The refused frame would also hold up real notes at a client with one URL. |
| End the stream when the node is not ready | That holds only if no peer answers, so it misses two nodes that are cut off together. |
| Commit something for each frame | It costs a commit a second for each writer, and tests one shard. |

**What remains.** A node needs about 3 s to notice, and the client another second. With a `--pending-timeout` of under 10 s, some readers can be unsure meanwhile.

**Test.** `TestAnIdleWriterLeavesANodeThatIsCutOff`. On real processes, all 20 violations were then found.
