# An answer is judged by its first arrival

**Problem.** An answer satisfied any instance that was still open, whenever it came. So every reason to hold a timeout back was also a time in which late answers passed.
A tester cut one idle node of five off for 5 s, and sent each answer to a well node 5 s after its deadline. Between 211 and 221 of 1,000 were `satisfied`.
[The fix that caused it](bugs/refused-in-an-outage-is-overdue.md) had measured that cost and accepted it.

**Choice.** An event carries the cluster time at which it first reached a node, and the monitor passes over an answer that came over 0.25 s after the deadline. The tester's script now passes 0 of 1,000.
This alone makes a held timeout harmless, whatever holds it. [Watermarks](watermarks.md) only decide how many timely answers are needlessly `overdue`.

- A late answer leaves its instance open. To end it at once would beat a timely answer that is still on its way from another node.
- An answer that waits for its past needs its own time. That of the event which releases it would not do, since a past that came early can be folded late.
  The time is stored only if the answer is already late for some instance, because later instances have later deadlines. So ordinary states are as before, byte for byte, and old ones need no migration.
- The stamp is an upper bound. Wherever a wait is not counted, as in a stream's socket, the error is towards `overdue`.

## Who remembers the first arrival of a retry

A sender that gets 503 may try again at any node, after the deadline. These were weighed on paper, but for the last.

| option | finding |
|---|---|
| The client tells the event's age | Not honest. Its clock counts the time in which the whole cluster was down, and cluster time does not. After a minute's outage an answer would seem a minute earlier than it was, and pass. A client also can't tell a write that reached a node from one that went into a cut. |
| The refusal carries a receipt in cluster time, which the sender hands back | Exact, and needs no memory. But released clients, plain HTTP senders and the outbox would get nothing, so the nodes need a memory anyway, and there would be two mechanisms. |
| The host keeps a refused event until it commits | The retry may be folded first at another node, as late, and the timely copy is then a mere repeat. The monitor would have to reopen its judgement. |
| The home remembers it, as it did for holding deadlines | A home that is away hears of no refusal, and a host folds from its own copy without asking the home. |
| Every node remembers it, and the rounds of the watermarks spread it | Chosen. No client changes, and a refusal outlives the restart of the node that made it. |

The price is a bound. A round spreads 1,024 events, or 512 in a large cluster and 16 in an overload. Past that, an event keeps its first time only at the nodes that have had it, and elsewhere it may be `overdue`. Receipts would lift that for the libraries.

A node that was not ready used to refuse bodies unread, and held all deadlines for that. It now reads them, so that it can name the events. The test of the old behaviour never sent its answer before the deadline, and still wanted it satisfied.

## A backlog that takes turns

A client's refused events take turns, so after a long outage some come back much later than 6 s after their refusal. [Sorting them in the client](bugs/backlog-outlasts-its-refusals.md) had been tried, and gained little.
Now a refused event is awaited for as long as events come back that were last seen before it. Each of those can come back only once, so an event whose sender has died does not wait for ever, even beside a key that is refused without end.
To renew all leases whenever anything came back would have lacked that bound. `TestADeadlineWaitsForABacklogThatTakesTurns` has an outage of 40 s and turns of 16 s.
On five real nodes that shared one core, an outage of 40 s gave 0, 23, 43, 43, 67 and 113 `missing_event` in six runs before the change. It gave none in eight runs after it, once [the rounds were cheap](watermarks.md#what-failed).

## Checks

`TestRandomFaultsPassNoLateAnswer` sends 150 answers on both sides of their deadlines through each storm, and the audit has the scenario `late-answers`. Each finds the planted bug that ignores the stamp.
In 4,500 seeds no late answer passed. Two seeds blamed a timeout wrongly: one node had been silent for 6.7 s, and one trigger was committed by a clock that the cluster then went back from. The check now leaves such cases out.

`TestADeadlineCountsFromTheEndOfALongSearch` turned out to rest on the bug. Its trigger was committed alone before the search, so its answer came 18 s late and passed.

## Open

A machine whose monotonic clock stands still, as a suspended VM's may, stamps events too early until it next hears the leader. If it was away for under 6 s, timeouts have waited for it, and an answer that is late by less than that can pass.
`TestALateAnswerDoesNotPassAtANodeWhoseClockHasStoodStill` shows it, and is expected to fail. The home can't tell such a commit from one that came over a slow link. A fix needs a round trip for each commit that meets a held deadline, and a host that moves its stamps when its clock steps.
