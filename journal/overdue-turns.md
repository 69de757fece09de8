# A key with many writers

**Problem.** On 60 overloaded machines, a key with 50 writers stood still for 90 s, mostly after the load had ended ([last-audit.md](last-audit.md)).
Without overload, one written from 50 machines 500 times a second had a p99 of 102 ms, and other keys 13.
A home gave the hosts that wanted one monitor turns of about 100 ms, one after the other.

**Result.** The host whose turn it is also folds the events of those that wait, so the wait no longer grows with the writers.
Turns fit the time that each host needs. **We never proved what the stall on the real machines was,** and nobody has repeated it.
We found three ways to get one in the simulator, and closed each.

## Three ways to stall

1. **Every turn is too short.** If a grant and its commit take longer than a turn, each commit arrives in the next host's turn and is refused.
   At a round trip of 140 ms, 51 of 700 events were acknowledged in over a minute.
2. **The first cure was unfair.** It took a late commit unless another had come since. All 700 were then acknowledged, the last 41 s after the writing
   ended. But a late commit spoilt the present host's turn: of 12 writers, one got 3 acknowledgements in a minute and another 81.
3. **The front of the queue is gone.** Each host that has died or given up wastes a whole turn. We once dismissed this, because 60 nodes recovered
   from seven kinds of stall within 1.5 s. With 70 of 100 writers failed, the other 30 got one or two acknowledgements in 9 s.

Even perfect turns cost a round trip each. A round of 50 takes 7 s at 140 ms, and a sender is told to try again after 3.5.

## Options

| option | result |
|---|---|
| longer turns | On paper: any length is too short somewhere, and a dead host costs that much more. |
| take late commits (ff59586) | Built. Unfair, as above. |
| a turn lasts until its host is declared down | On paper: a host that is up, and can't hear the home, holds the key for ever. |
| pass the monitor from host to host | On paper: it halves a turn, and the wait still grows with the writers. |
| the home folds the waiting hosts' events | On paper: about a round trip quicker than errands. But the monitor would not run at the node that `host` must name. |
| **strict turns that fit their host** | Built. Fair, and no quicker. It is what a host without an errand gets. |
| **errands** on top of that | Built. The monitor still runs at a node whose events it commits, and that node is answered last. |

## Why no host starves

- Only the holder of a turn may commit, and a holder whose commit built on an older state starts its turn again. So no other host can spoil a turn.
- A host with k ahead of it gets one of the next 2k+2 turns. That needs no clock, and `shard/tour_test.go` checks it for random wishes and lapses.
- A dead host can't be told from a slow one, so turns must run out. A late answer shows how long its host needs, and its next turn is over twice that.
  So a host commits in its second turn, unless a message is lost or its delay doubles again. The bound is 3 s, since its senders have given up by then.
- After a lapse, one turn goes to the liveliest host, which runs everyone's errands. So failed hosts cost live ones a turn at a time, however many they are.
- A fold that lasts over 0.4 s asks for a turn outright. It used to send a commit that was meant to be refused.

## Figures

Simulated, one seed. Each writer keeps one event in flight, at its own node, for 60 s (3 s in the first row). A cell has the fewest and the
most acknowledgements of a writer, and the longest wait. Turns alone were measured with events too large for an errand.

| round trip | writers | ff59586 | strict turns alone | with errands |
|---|---|---|---|---|
| 2 to 6 ms | 50 | 15-16, 218 ms | 14-15, 221 ms | 183-188, 24 ms |
| 140 ms | 12 | 3-81, 57 s | 35-35, 2.0 s | 107-110, 0.82 s |
| 140 ms | 50 | 1-6, 54 s | 2-5, 36 s | 106-109, 0.82 s |
| 500 ms | 50 | 0-7, 60 s | 0-4, 60 s | 29-31, 3.0 s |

Strict turns alone still fail once a round outlasts the senders' patience. `docs/concepts/promises.md` says so for large events.

With 500 events a second at random writers, and a node's turns 1 ms apart (p50 / p99 to the acknowledgement):

| round trip | writers | ff59586 | with errands |
|---|---|---|---|
| 1.7 ms | 50 | 15 / 23 ms | 10 / 15 ms |
| 2.5 ms | 50 | 55 / 78 ms | 13 / 21 ms |
| 2.5 ms | 400 | 401 / 466 ms | 13 / 17 ms |
| 140 ms | 400 | 24 / 65 s, with 41% unanswered a minute later | 0.64 / 1.1 s |

The jump between the first two rows is the queue filling once a turn takes longer than the 2 ms between events. That fits the 102 ms on real machines,
which were not measured again. With 70 of 100 writers failed, the rest now wait 0.23 s at most, or 0.74 s if the 70 are deaf. In a flood of other keys,
some writers got no acknowledgement in 9 s. Now each gets 3 to 20, and waits about as long as for a key of its own.

Sixteen real processes on five cores, with 4,000 events a second on the key and 2,000 on others, run alternately; the new build had a few unrelated changes too (p50 / p99 of the hot keys' verdicts, ms):

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| ff59586 | 6.8 / 26 | 6.8 / 16 | 6.8 / 45 |
| with errands | 4.0 / 15 | 3.4 / 15 | 4.8 / 18 |

## What we got wrong on the way

- The liveliest host was at first the one heard last. Seventy deaf hosts keep asking, and took those turns too: the others waited 5.5 s.
  A host that has answered its invitation and every grant now goes before them.
- Every errand at first waited for an invitation. With a tenth of the frames lost, the second exchange made the worst wait of 400 writers 3.5 s. A host that
  found the key crowded last time now sends its errand at once. That wait fell to 2.8 s, and at 140 ms writers get a quarter more done.
- An errand with a conflict was to be left for its own host to find again. On such a key, the 256 events for which a conflict shows can pass in one turn.
  So a receipt has a bit for each event, and an errand has at most 64.
- An errand at first held 16 KiB at most, so a larger event needed its own host's turn. With 50 writers of 17 KiB events at 140 ms, some got no acknowledgement
  in 10 s. One event may now take 64 KiB, and a grant 1 MiB. Each writer gets 17 or 18, and waits 0.81 s at most; with 63 KiB, 0.95 s.
- The limits of the overload test were once loosened, from 5 s and a fifth of the best writer's share, after it had failed. With the final code the first limits hold on
  all 17 seeds tried (at worst 4.8 s and 0.35), so they are back.

## Older releases

A released node drops the rest of a frame at an unknown kind of message, but ignores bytes after the fields that it knows. So all that is new is optional last
fields, and the invitation is a `Moved`. An older host leaves no errands and runs none, and an older home invites none. Such a home also ignores a
slow fold's request for a turn, so that fold can keep going stale on a busy key until the home is upgraded.
Twelve processes, four of each release, shared a key with no message refused and every verdict right.
