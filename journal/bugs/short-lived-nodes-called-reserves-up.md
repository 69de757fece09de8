# Short-lived nodes called reserves up

**Found** by a tester of the core on real nodes. Thirteen nodes with `--no-shards` came and went, and three reserves got shards and kept them, though the manual says that this copies nothing.

**Cause.** Each such node raised the number of holders that were wanted, as a sign that the operator had chosen them.

**Fix.** They still keep a node that joins out of the reserve, but they call none up once the cluster has rules. To count only those that have stayed for ten minutes would still copy for machines that live an hour.

**Cost.** If over twelve holders join first, and the others only after the rules, the reserves are called up by load, which takes 30 s of it, or by `--stays`.

**Test.** `TestNodesWithoutShardsCallUpNoReserveThatWouldCopy`.
