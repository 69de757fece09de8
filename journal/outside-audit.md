# The outside audit

The simulator runs the state machines, but not sockets, files, HTTP or the client library. The audit
checks the same promises on real processes. It was written from the stated promises, without reading the
protocol's code, so that it would not share that code's assumptions.

## Decisions

**What is true when some events were never acknowledged?** Such an event may or may not have arrived, so
one expected list of verdicts won't do. The audit runs the brute-force evaluator twice. Any `satisfied` or
`violated` must equal the result on all that was sent, since no later event can overturn those. The result
on the acknowledged events alone says which verdicts are owed.

**When does `inconclusive` have a cause?** Excusing whatever happens near a fault (weighed on paper) would
hide just the bugs that faults bring out. So the cause must be in that key's own record: a gap in the
trigger's past that outlasted the timeout, a drop's receipt, or a conflict that the audit sent. The audit
can't see lost state, so the user allows it by a flag. Scenarios look up the holders first, and allow it
only for the monitors that they destroy.

**Client-library events.** A first version paired verdicts by rule and outcome, because the library names
the events. `EmitAfter` turned out to return the identity, so pairing is exact. Tapping the library's
stream was weighed on paper, but would take a forgotten edge for the truth.

**Who waits?** A post is answered when its slowest key is, and a sender waits 7 s for a frozen node, so
the workload's waits say little about the cluster: during a 6 s pause its longest was 6.1 s. Separate keys
that post one event at a time to healthy nodes waited 0.6 s in the same run. The limits apply to those.

**Cuts.** Network namespaces need root. A proxy before each peer port doesn't, but has to know who
dialled, which it reads from `/proc`. It holds bytes back and does not close, since a reset tells a node
at once what a pulled cable does not.

**Memory.** A parcel's events are evaluated and forgotten once all are acknowledged. At up to 100,000
events/s with 80,000 live parcels (3.5 million events, one node killed), the audit took 1.7 GB and about
55 µs of CPU an event.

## Does it catch anything?

Unit tests doctor a good record in about 30 ways. These bugs were planted in real nodes:

| planted bug | scenario | result |
|---|---|---|
| acknowledge before the commit | `kill-in-flight` | caught: 1,010 lookups lacked acknowledged events, 2,000 inconclusives had no cause |
| a cursor that is one step old | `kill` | caught: 39 wrong deliveries |
| no sync of the journal | `power-loss-all` | **not caught** |
| no sync, and no `O_DIRECT` | `power-loss-all` | caught: 90 lookups lacked acknowledged events |

The miss is a limit of the fault. Shutting a file system down loses the page cache, but a loop device has
no write cache of its own to lose, and the journal's direct writes had already reached it.

## Results

Five nodes at 10,000 events/s unless noted, on a 32-core machine that other work kept at a load of 30 to
90. The full forms ran with two seeds (a few later ones with one), the short forms with two, and the random
mix with 50 more on 3 to 7 nodes, for about 1,500 faults. No verdict was wrong, lost or doubled, and none
was inconclusive without a cause. Eight short forms under the race detector found no race.

| fault, on the leader or another node | affected keys' longest wait | other keys' |
|---|---|---|
| kill | 0.32 s | 193 ms |
| power loss | 0.29 s | 68 ms |
| full disk | 0.33 s | 81 ms |
| SIGSTOP | 0.64 s | 35 ms |
| stuck disk | 0.68 s | 55 ms |
| cut, both ways or one way | 0.74 s | 59 ms |

| scenario | result |
|---|---|
| kill in flight | 17,000 monitors had an unanswered hop to the node. None was lost or inconclusive. |
| both holders destroyed | All 964 lost live monitors were marked after 12.6 s, with a timeout of 10 s. No spared one was. |
| all killed, or all lose power | Full health 0.4 to 0.6 s after the restart. |
| most voters destroyed | About 13 s from `rove recover` to full health, in the short form. |
| burst, on 25,000 events/s | 51,000 hops to the hub, no drop, drained in 30 ms, at most 126 MiB. |
| overflow | About 7,000 drops, counted exactly by the client and the node. Every affected monitor was marked. |
| 30 minutes at 3,000 events/s, `--retain 15s` | From the second quarter to the last, disk stayed at 149 MiB and memory went from 93 to 100 MiB. |

Two limits were missed. In the burst, other keys' p99 rose from 14.5 to 41 ms and from 20 to 51 ms, more
than double. `Emit`'s p99.99 in the overflow scenarios was 0.8 to 2.9 ms, and its longest call 9 ms. With
the garbage collector off it was still 1.3 ms, so the busy machine is the suspect, but these runs can't show it.

Not covered: wall clocks set apart, and loss of a drive's own write cache.

## Bugs found

- **In the node.** A lookup of a key that a drop filter claimed, and that had no event yet, said
  `inconclusive` with no `*` verdict. The lookup now gives that verdict.
- **In the audit.** It ignored acknowledgements for a parcel whose events it had already forgotten, and so
  reported them missing. It looked in the logs for the words "another cluster", which no document promises,
  and now requires the other cluster's id. Formatting an endless wait overflowed and looped for ever.

## Losses under a quorum

With five acceptors, `lost-shard` and `lost-majority` failed with 10 and 31 `state_lost` marks that the audit saw no cause for. It spared every monitor that kept a holder.
But a commit may have been on any three acceptors alone, so `rove recover` must reset each shard that has lost three. A lookup now names a shard's spares, and
the audit allows marks only where both holders or three members were destroyed. Both scenarios then passed, so no mark lay in any other shard.
On five nodes every shard loses three, so `lost-majority` holds only the parcels born afterwards to a full check.

`both-holders` failed once, since one monitor was not marked. It was the youngest, and a lookup showed it live with its three events, so its state was not lost.
Most likely the witness still had it whole in its log. The scenario now excuses a monitor only if it has the same status and count of events as before. Every other one must be marked before anybody looks it up.
