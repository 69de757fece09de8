# A sender is never forgotten

**Problem.** The [roll call](roll-call.md) had five ways for a name to pass from one process to another: the disk, a will, a deposit, a word that says "found", and a notice that was retried in memory. Each had its own idea of who was still awaited.
Testers found ten ways to fall between them, and each gave a false violation or a loss with no mark. The random test missed all, since its faults were shorter than its pending timeout, and it kept every disk.

**Invariant.** From its first acknowledgement, a sender's name is on two disks. It stays so until it has finished, is on two disks at another node, or has its `*` stored. Until its span is lost, somebody awaits it.

| part | where |
|---|---|
| One function takes senders over, from any source, and excuses none | `watermark/entries.go` |
| One function gives them up: the span, a round, the notice, and only then the name | `watermark/giveup.go` |
| New names go to this disk and to two heirs' at once | `watermark/deposits.go`, `keeping.go` |
| A new process asks for its deposit, and has heard nobody until then | `watermark/reclaim.go` |
| The end of a store that may return has a date, and [all nodes hear of it](bugs/a-finished-agent-was-revived.md) | `watermark/finished.go` |
| A former heir [drops its copy](bugs/one-loss-got-two-verdicts.md) | `watermark/dismissal.go` |
| Any node may repeat a notice, and a loss still gets one verdict | `core/vanished.go` |

## Options

These were weighed on paper, unless a seed is named.

| question | option | finding |
|---|---|---|
| What waits for the second disk? | The Hello | A stream names itself after it, in every released client. |
| | Reading the stream | An answer would lie unread while an heir stalls, where it holds no deadline back. |
| | The acknowledgements | Chosen. The commit and the deposit overlap, and refusals still go out, so a client leaves a node that is cut off. |
| How does a name travel? | In the whole roster | A node with 1,000 senders and 200 starts a second would write megabytes a second on three disks. |
| | New names at once, and the whole twice a second | Chosen. An heir may then have a name that has just finished, so a sender that is missing for a second has its end looked up. |
| Who awaits the senders of an emptied disk? | Its heirs | A result may lack an heir, whose earlier words say nothing of those senders. The emptied node can't hold on until the heirs are heard, since its own word is part of each result. |
| | The node, once it has them back | Chosen. Each node's words then cover the same senders throughout. |
| Which starts ask? | Only those that the view calls displaced | Seed 87 had a disk from earlier in the same process, which nobody can tell from a whole one. |
| | All | Chosen. They ask their heirs and whoever is down, and a displaced one asks everybody. |
| When do heirs take over? | After the pending timeout | They could leave before that, and the verdict would come twice as late. |
| | Once the node is down and silent | Chosen. They drop the names again when it is back with its roster. |
| How does a second loss get a verdict? | A count in the roster | A sender that was forgotten returns as a new one, at any node. |
| | The first free key of `NAME`, `NAME#2` and so on | Chosen. A verdict that was committed after the sender's last sign of life is this loss's own. That compares cluster times. |

A node whose disk has changed still gives up a pending timeout for unknown senders, but only if no heir can vouch for its deposit, as when those were emptied too.

## What the random test found in the new design

`TestRandomFaultsForgetNoSender` has a pending timeout of 4 s, loses disks, and starts and kills senders throughout. It failed 2 of its 22 seeds on the old code, and these on the first new one. All but the first were old bugs.

- The old disk of seed 87, above.
- A new process believed its own last process, whose word "found" came in a late result. All holders of the name then forgot it at once.
- A node that spoke in an old round, which a paused peer had begun, dated its "found" by that round. It then believed that word when it came back in a later one.
- After a pause, results that had waited in the socket counted as silence, and a sender was given up 0.6 s after it was last seen.

It then passed 600 seeds.

## Cost

A new name costs one small synced write on each of three disks, and four frames. A stream's first acknowledgement waits for a tick, a round trip and a sync, beside its commit. A node whose own disk hangs acknowledges nothing to a new sender.
After a node's restart or leave, doubt waits up to 2.5 s longer for a sender that has moved. A node that returns after the pending timeout awaits a connector that is gone for another one.

Until a cluster has format 7, heirs keep only names, in memory (`watermark/sixth.go`). They await those too, but the welcome does not wait, and an emptied disk costs a pending timeout.
