# A roll call tells who has been heard

**Problem.** [Settling a doubt](settling-doubt.md) needs to know that no earlier event is still on its way. [Watermarks](watermarks.md) could not say that. They saw no senders, and gave up on a silent node after 6 s, since a timeout is owed by then.
So an event in the ring of a machine that was cut off for 10 s would have come after a verdict that it should have prevented.

**Invariant.** If all are heard past a time, every event that a known node or sender had by then is committed. A time in which one that was given up may have run is never heard.

`TestRandomFaultsLeaveNoEventBehindARollCall` has eight senders that are cut off, moved, killed and finished during a storm, and 40 questions. It finds the planted bugs that leave senders out, as the old watermarks did, and that forget them at a restart.

## Options

These were weighed on paper.

| option | finding |
|---|---|
| Each sender states its own watermark every so often | An idle drainer would have to wake for ever, in clusters that never have a doubt. It also needs a sender's clock in cluster time. |
| A frame to all for each doubt | One call to an unlisted service makes a doubt of every order. |
| A roll on demand, whose number the sender gives back once it has flushed | Chosen. It needs no clock at the sender, one roll covers all earlier doubts, and nothing is sent without one. |
| All senders in the view | Each start and end of a process would be a change in the control group. |
| All senders in every round | A word would grow with the fleet. |
| Each node answers for its own, and rounds name only the missing | Chosen. A word grows by 8 bytes while all is well. |

## What each rule is for

- **A new sender is exempt from earlier rolls.** Otherwise a fleet that starts a process every few milliseconds always has one that has not answered, and nothing is ever heard. A sender that moves is no new one: its last node holds on until another has had a true answer.
- **The roster is on the disk.** A node's restart would otherwise forget a sender that was cut off or had died, and a reboot loses the rings of a whole machine well within the pending timeout.
- **A node reports its own old or empty disk.** At first the others noticed that from the view, but they forgot it if they restarted too. The simulator's programs then had a doubt settle while a sender was cut off.
- **A node that leaves has heirs.** To wait for it as for a dead one would cost 30 s of doubt at each planned removal.
- **Only time with rounds counts against a sender.** A node that is cut off can't know whether its senders have gone elsewhere. Nor does time in which [all nodes refuse streams](bugs/living-processes-vanish-after-a-recovery.md).
- **A sender that shows life is never given up,** however long it takes to answer. It has lost nothing, and the doubts that wait for it end by their own timeout.
- **A roll with no answer is repeated.** At first it was not, since a stream loses nothing. But an agent passes over a roll while one of its rings has no stream, and a pause of 2 s then made all doubt `unsure` for a pending timeout.
- **A silent stream stays open.** Its process may only be paused. It is reported as vanished once that stream has ended too.

## Cost

With nothing in doubt no sender is woken. A node with 1,000 senders spends about 35 µs a second on its roster (`BenchmarkASecondOfRounds`), and 1,000 doubts in 10 s take at most two rolls a second (`TestARollCallCostsNothingUntilItIsWanted`).

On three real nodes with `settle: 1s` and a pending timeout of 12 s, a doubt settled after 1.2 s with no sender. The Python libraries of the last two releases gave these times, one run each.

| the old library is | verdict | after |
|---|---|---|
| idle | settled | 1.6 s |
| paused for 5 s | settled | 6.8 and 6.9 s |
| killed | `unsure` | 12.1 and 12.2 s |
| given up | settled | 1.2 s |

An old relay or connector replies to no question on the stream of its events. While it is idle it looks cut off, so it must be replaced before doubt can settle reliably.

## What it does not know

A sender that has never reached a node is unknown, and so is one that named itself after the last write that a node's failing disk has. A post names no sender. In each case the event marks its key if it comes after all.
