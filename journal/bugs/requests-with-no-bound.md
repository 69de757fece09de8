# Requests had no bound on their memory, or on their time in the loop

**Found** by a tester of the HTTP interface under stress, on `4e200e32`. The common cause is that each call was bounded by itself, if at all, and nothing bounded a kind of call.

| seen | cause | fix |
|---|---|---|
| One lookup of a key with 2 million verdicts took 1 GB, and stopped its node for 5 s. | The loop decoded 64 MiB of verdicts, and only then was the list cut. | A lookup gathers about what it can list, a portion in a tick, and its caller decodes. Two gather at once, three decode, and four are sent. |
| 100 followers that began together stalled posts for 3.5 s. | Each asked all shards at once, and had its own pace. | Two feeds begin at a time, and all share one pace. |
| 48 calls for raw events exhausted another node. | It answered 64 at once. | Four calls at once, and two searches of a trace log. |
| 330 unread listings took 1 GB. | Only followers were counted. | 64 at once. |
| 205 unfinished frames took 1 GB. | A frame was read whole before the budget was asked. | Past 128 KiB it needs a share of 64 MiB, and has 30 s. |
| Explanations whose callers had gone blocked others for 19 s. | The queue had no end, and a closed connection looks like one that is only half closed. | A caller that has stopped writing gets a turn only if one is free. |
| A service that swapped entity and key left tens of thousands of drop filters, and `rove status` stalled the node. | Each name got its own. | After eight names, a node uses the filter for any entity. |

**Cost.** Callers past these numbers wait for up to 4 s, or 8 s for an explanation, and then get 429 or 503. Readers of history at one node share the rate that each had.

**Failed attempt.** Decoding each portion on the loop as it came, and stopping at the bound, still made posts wait 1.6 s on a busy machine.

**Left.** Searches are bounded by number and not by bytes, and unfinished HTTP headers only by the number of connections.

**Tests.** `httpapi/turns_test.go`, `TestFewLongLookupsAreAnsweredAtOnce`, and `sim/read_bounds_test.go`.
