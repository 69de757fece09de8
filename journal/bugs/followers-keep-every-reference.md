# A Go handler with many calls took cubic time

**Found by.** A tester of the clients.

**How it showed.** A handler that fetched 800 records, and streamed a line or imported a flow for each, took up to 9 s and allocated 8 GiB.

**Cause.** A flow puts its references into a note once it has more than eight. Its followers kept them all, and joined each into every key.

**Fix.** Followers and the written part of a call's note have the same bound. A first try left the second out, and the stream still allocated 5 GiB.

**Cost.** One more small note for every eight references of a follower. Each reference still costs time for every key.

**Test.** `TestAHandlersItemsDoNotPayForAllEarlierReferences`.
