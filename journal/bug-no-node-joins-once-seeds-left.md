# No new node joins once all seeds have left

**Found by** a tester of operations. **This is still open.**

**How it showed.** The three seeds of six nodes handed everything over and stopped. A new node with the cluster's usual `--seeds` stayed at 503, "waiting for a cluster at the seeds", in three runs of three.
`rove status` exited 0 and gave no warning. Nothing is lost, but a fleet that replaces its machines can't grow.

**Cause.** A new node knows only its `--seeds`, and no member knows the new node.

**Fix.** None was tried in code. The manual now says to give new nodes the addresses of three members, and the tester's script still fails. A warning in `rove status` while no seed is up was suggested, and not built.

**Test.** `TestANodeJoinsAfterAllSeedsHaveLeft` (verify/sim) is expected to fail. A node that is given the members' addresses joins, and one with the first seeds is not ready after a minute.
