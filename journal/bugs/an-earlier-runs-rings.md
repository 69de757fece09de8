# An earlier run's rings marked a benchmark's keys

Two developers each saw one run of a load give thousands of `dropped` verdicts: 4,476 on 40 overloaded nodes, and 6,393 on five. The second load used no client library, and all its events were acknowledged.

**Wrong guesses.** We suspected full buffers, and living senders that were taken for vanished. But a vanished process marks only its own key of `rove.process`, which the load does not count. And five runs with 40 nodes on three to six cores, and waits of up to 26 s, dropped nothing.
Three more gave up for lack of acknowledgements. In those alone, all 40 nodes drained one directory with a thousand rings. We did not trace that.

**The likely cause.** Six loads of two hours before had left rings in `/dev/shm`, for over twenty ports. A local cluster draws its ports at random, and a node [drains its port's directory](../../docs/operating/rings.md) even if `ROVE_SPOOL` names another.
The events were older than `GiveUp`, so the node rightly turned them into notices of drops. Every load has the same keys, so those marked the new run's.

Copies of two such directories gave a calm run 7,017 and 7,170 verdicts `*` `dropped`, with nothing unacknowledged and nothing wrong. Four of those loads still had four directories, and two had only three.
That fits both sightings, but proves neither, since their nodes' logs and ports were not kept.

**Fix.** The nodes did what the manual says. A local cluster now draws no port for which rings are left (`TestAPortWithAnEarlierRunsRingsIsNotDrawn`).
