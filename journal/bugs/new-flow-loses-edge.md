# Work with no flow forgot what it knew when it started one

Found by a tester of the clients (clients-13).

**How it showed.** 40 of 40 were violated, after an event or a reply with no flow and then `Fork`, `fork()` or nested `all()`.

**Cause.** A new flow began after all replies to no flow, and knew nothing of events outside one. A nested `all()` did not pass its client up.

**Fix.** A flow that is forked from no flow may or may not go on from that work, so it is marked for the keys of the replies that the client keeps. A Bloom filter has the keys of older replies. Its token has marks for up to 16 keys of such replies, and in Node.js of such events. No header can list any number of keys, so past that it marks all keys that the flow has not met, which is reported. That holds only for forks of the work that heard them: the same goroutine or one that it started, or in Node.js the same async context. The client keeps a trail for each, which also has its losses and the streams that it has begun to read. Node.js's older events go to a filter too, since a tester got 10 of 10 violated for a key that a fork had met, and again in `all()`. `all()` outside a flow counts as work with no flow.

**Other ways.** Following those replies would pass real races. The first fix kept just the last 128 replies and 16 keys, and lost the edge past those. Marking every event of a fork once a reply is pushed out would let a few careless calls end all judging in the process. The second fix did much the same: after 17 keys from any background job, every fork's token was lossy for good. A time limit would not have helped a job that keeps running. The price of the trails is that news which one goroutine hands to another, with no flow, is marked only for the latest 16 keys and those that the fork meets.

**Work that was waited for.** That price was a false violation, when a goroutine waits for work with no flow and then forks: 20 of 20 after 50 keys. We tried to let a fork take over the trails of all goroutines. That marked the case, but also the correct flow beside a background job in `TestWorkWithNoFlowLeavesOtherGoroutinesForksAlone`. So a fork's token now has a summary, with a digest of 30 bits for each key that the process has heard of with no flow. It is an ordinary clock to older clients, which pass it on. It gives way where a header lacks room, since it must not make a correct flow lossy. Node.js had [the same gap](node-token-outside-flow.md).

**What no library can do.** The fork that waited and the one beside a job differ only in a wait, which neither runtime shows. Both get one token, which must mark each of the work's keys and almost no other. At one stranger in a million that takes 20 bits a key, so no header of 7,000 bytes holds more than about 2,100. Past our bound the summary is left out, so that a job which keeps running lengthens no token. The promises state the limit that no header could pass.

**The bound.** We first stopped at 256 keys, and a tester pointed out that a request's header has room for about 1,000. That is the bound now, at which the digests claim one stranger in a million. Two summaries may then not fit one header, so a writer leaves out the longest first, and not all. `TestAForkAfterWaitingForWorkOnHundredsOfKeys`, `TestAShortSummaryKeepsItsPlaceBesideALongOne` and their like in `no-flow.test.ts` failed without these.

**Refused calls.** A tester of that bound had a correct flow call a server that allows 8 KiB for all headers, with a bearer token of 2,000 bytes. Beside a job with 950 keys it got 431, where it used to get 200.
So a request's header now has summaries of at most 500 keys, unless the program sets `HeaderBytes`. Counting the other headers would not do, since credentials are often added below the client library. `TestASummaryLeavesHalfOf8KiBToOtherHeaders` and its like in `no-flow.test.ts` failed without that, and the call then got 200. The price is the false violation for 501 to 1,000 keys in a header.

**Two failed attempts past the bound.** Both made the fork's token mark all keys, and both marked the case of 600 keys.
The first did so unless the job had made another call since the fork. A correct flow beside a job that was between two rounds was then inconclusive, as every short one would be for good.
The second did so only if the forking goroutine had started that work, and the work's goroutines had ended. That spared the correct flow. But only a dump of all stacks shows that a goroutine has ended, so beside a live job each `Fork` stopped the program, for 115 ms among 10,000 goroutines. It also misses a pool of workers, and Node.js has nothing like it.

**Still open.** A denser code could hold twice as many, and `Export` any number, as `TestAForkAfterWaitingForWorkOnTooManyKeys` shows. We did not try that, since each fork beside a job that keeps running would carry it. A summary of over about 500 keys also has no room in a reply behind nginx.

**Cost.** After a careless call, forked work is inconclusive for its keys, and its headers are up to 16 keys longer. After careless calls about more keys, its callees are inconclusive for keys that it has not met, and so is the work itself after their replies. Handlers, imported flows and other work are spared. A filter takes up to 2 MiB. After the first such call, each `Fork` from no flow reads a stack trace. In Node.js 20, an event outside a flow turns async hooks on, as any flow does. With 17 to 1,000 such keys, each fork's token is up to 6,700 bytes longer, or 3,400 in a header, and marks up to one stranger in a million.

**Test.** `TestAForkFromNoFlowMayHaveHeardAReply` had empty pasts without the fix, and four tests in `clients/node/test/edges.test.ts` failed. `TestAForkFromNoFlowAfterManyReplies`, `TestAForksTokenAfterManyRepliesToNoFlow` and five tests in `bounds.test.ts` failed with the first fix alone. `TestAForkFromNoFlowAfterAPartOfAStream`, `TestAForkFromNoFlowAfterADamagedToken`, `TestWorkWithNoFlowLeavesOtherGoroutinesForksAlone` and their like in `bounds.test.ts` failed with the second. Two older Node.js tests demanded an empty token from such a fork. They now demand it of an imported flow. `TestAForkAfterWaitingForWorkWithNoFlow` had no mark without the summary. `TestAForkAfterWorkOnMoreKeysThanAHeaderHolds` and `TestASummaryGivesWayToTheKeysOfItsToken` hold its bounds.

**Rerun.** 0 of 40 were violated. With the summary, 39 of 40 violated parcels became 40 inconclusive ones, in each pairing of Go and Node.js, and 20 other parcels stayed satisfied. After 900 keys in Node.js, the higher bound made 19 of 20 violated parcels inconclusive, and 20 others stayed satisfied.
