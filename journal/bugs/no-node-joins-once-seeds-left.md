# No new node joins once all seeds have left

**Found by** a tester of operations. The three seeds of six nodes handed everything over and stopped. A new node with the cluster's usual `--seeds` stayed at 503, "waiting for a cluster at the seeds".

**Why no system could do it.** The new node knows only its `--seeds`, where nobody listens, and no member knows the new node's address. So no message can pass between them.
It takes some other source of addresses, which is what `--seeds` is. The promises now say so. No fix was tried in code.

**Test.** `TestANewNodeJoinsOnceAnyNodeRunsAtOneOfItsSeeds` shows what holds: the node says what it waits for, and joins the right cluster once it is given members' addresses, or an empty node runs at one seed's.
