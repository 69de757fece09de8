# SIGTERM could end a node before its handover

**Recorded** by the project (R7). A node exited 1 after 5 minutes in which no shard had moved, which one large shard is enough for, or after 30 s with no leader. The systemd unit killed it after two hours.

**Cause.** The limits were meant to keep a stop from hanging, but they also ended handovers that would have finished. A script that then deleted the disk took one of two copies.

**Fix.** Copying has no time limit, in the node or in the unit. With no leader, the node stays for as long as it hears from any node that is not stopping too. It still exits 1 when it is alone, or when no node could take its shards.

**Cost.** Stopping one node of a cluster that has lost most voters now waits for them. A second signal ends it.

**Not changed.** Kubernetes sends a pod the same signal for a rollout and for scaling down, so the pod can't know that it won't be back. Its volume outlives it, and the manual says how long to keep that.

**Test.** `TestHandoverWaitsForOneLargeShard` takes the place of the test that wanted the limit of 5 minutes, and failed with "no shard has moved" without the fix.
`TestHandoverSaysWhenNoLeaderComes` now first wants the node to stay while others do, which failed too. No script shows it on real nodes.
