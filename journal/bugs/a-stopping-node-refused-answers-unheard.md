# A node that waited for an archiver refused answers that no deadline waited for

**Found by** the tester who checked a record of requests against the promises.

**How it showed.** A node was stopped just after the archiver was killed, and waited 5 s for it. Of 76 to 94 timely answers that it refused meanwhile, 53 to 86 were `overdue`.

**Cause.** The node holds nothing back from 2 s after it has gone, and its last word came only after the wait. Its 503 kept senders at it.

**Fix.** The last word comes before the wait too, and from then on the node cuts a sender's connection, as if it had gone. Closing the listener instead would have cut off an archiver that knows only this node.
The tester's script now meets no refusal.

**Cost.** A post to a node in that wait gets no status.

**Test.** `TestANodeThatOnlyAwaitsArchiversRefusesNoEvent`.
