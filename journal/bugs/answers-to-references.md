# Answers to references came from the wrong node, at the wrong time, or for the wrong event

**Found** by the tester who checked a record of requests against the promises, on `4e200e32`.

| seen | cause |
|---|---|
| 700 events that named 1,000 sources and one reference filled a state, and 2,640 of 9,000 acknowledged triggers were thrown away. | A question kept its event's whole `after`, with the names spelled out, in the state. |
| An event that got 409 gave its note's edges to the one that stood, and 40 violations passed. | An answer named only a key and an identity. |
| A host that was cut off for half of the pending timeout made triggers `missing_event`, though their notes were stored. | Any node took silence for the writer's end, even before the event was stored. |
| A burst made a quiet caller's triggers `missing_event`. | Replies wait in the writer's socket behind its events, and a backlog prolonged only the waits for events. |
| A late answer moved `host` to the home, and added a hop. | Its commit passed for an event's. |

**Fix.** An answer belongs to one stored event, and only that event's home may take silence for an answer (`notes/patience.go`).

- An answer has its event's digest, which delegations already had room for. Its commit has a bit that leaves the host alone, and which the last release ignores.
- A host drops its inquiry without a word. A home goes on while its watermark is 2 s behind, or while a backlog lasts that is as old as the question, and for 3 to 8 s afterwards.
- From format 5, a question keeps only the references, and the home takes the rest from the waiter's edges, 131,072 at a time. Large questions share 3.5 MiB of a state.

**Cost.** Beside a fault, the references of a dead writer hold their keys up to 8 s longer, and in an overload for up to ten pending timeouts. Under a timeout of less than 6 s they wait 3 s. An event whose many references find no room among those 3.5 MiB is unsure.

**Wrong guesses.** 3 s after a cut seemed enough, since a question is repeated every 2 s. But the writer's claim at its desks is renewed only every 5 s.
A first version also asked whether the node still led the shard. The loop's table of leaders denied that for nodes that did, so some questions were never given up (seed 24 of `TestRandomProgramsRecordTheirTrueOrder`).

**Tests.** `questions_test.go` in `engine/monitor` and in `verify/sim`.
