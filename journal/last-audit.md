# The last audit

The promises of the README, the docs and the contract were listed afresh, 36 in all, and checked from outside, with new seeds, and without having written any of the code.
The check ran several times, and whole again after the last fix, at `b7d7b44`. **No verdict was wrong, lost or doubled, and no acknowledged event was lost. `Emit` misses its limit on busy machines, and once did on an idle one.**

| at `b7d7b44` | what |
|---|---|
| one busy machine | All 35 scenarios and 38 checks by script: 9.2 million events and 1.5 million verdicts. None broke. 26 missed a time limit: `Emit`'s, and once the burst's. |
| the same machine, idle | Nine checks with time limits, one at a time. Only `Emit` in `cut` missed, with a p99.99 of 1.28 ms. We don't know why. |
| 20 one-core machines | A rolling upgrade from the third release; power cuts on one, two and all; pauses; partitions, also one-way; a slow, an old and an empty disk; a replaced machine; both holders lost. 3.0 million events and 400,000 verdicts. |
| the simulator, by the authors | 49,000 new seeds on earlier commits of this release, and 3,000 on the last fix. None failed, and the one that had failed before passes. |

| promise | result |
|---|---|
| order; two machines; one verdict; every acknowledged event checked; drops counted and marked | held |
| `state_lost` in time | held: after 30.2 to 31 s, for exactly the expected probes. [Over a million marks can take too long](slow-holders.md). |
| streams, parts, cursors and listings; hosts and hops; unread attributes stay home; retention; the token and the key; data of all three releases | held |
| no `limit` before 10,000 events | held at the contract's sizes of events and names. [Hundreds of `expect` rules with 10,000 open triggers each](../docs/reference/rules.md#limits) still give it. |
| a post is answered within 5 s | held on one machine. One took 5.3 s on the 20, where nodes were paused for 5 s; the record does not name its node. |
| `Emit` within 1 ms, at p99.99 | idle, 0.16 to 0.72 ms in six checks and **1.28** in one; **up to 13 ms** at a load of 75 on 32 cores; **0.9 to 3.8 ms** beside the 20 machines |

The power cuts keep direct writes, so they would not notice a missing sync of the journal. A check that delays one node's syncs does: it failed all 439 cases on a build without that sync.

Not checked: the page, `replay`, `rules test`, the gRPC, OpenTelemetry and HTTP adapters, a real Alertmanager, skewed clocks, and the edges of the window for conflicts.

The earlier passes found these faults. Each was fixed before the last.

| fault | then |
|---|---|
| Eight keys of 24 to 36 MB and one kill gave `state_lost`, in the third release | [slow-holders.md](slow-holders.md), [large-states.md](large-states.md) |
| After an upgrade, one listing beside old large states got nodes declared down for minutes | 0.1 s |
| A node that was taken back to the third release lost the events of large keys | It is refused. |
| A post to a large key got 503 for 44 s, since each retry began a fetch at another node | 16 s at most, through the same faults |
| That key's shard was still not copied after 27 s | Every fault had healed within about 17 s. |

On the 20 machines, which were 90 to 97% busy, well nodes were marked down five times, for under 0.7 s each. That cost only time.

# At `3493c66`

The check ran at `cae85d8`, and whole again after the last fix. No verdict was wrong, lost or doubled. One promise of the contract was broken, and `Emit` missed its limit on busy machines.

| at `3493c66` | what |
|---|---|
| one busy machine | Every scenario, and 272 checks by script, of which 271 passed. 10.3 million events. |
| the same machine, idle | The scenarios that have time limits, one at a time. All limits were met. |
| 34 machines | Power cuts, pauses, partitions, old and empty disks, a slow disk, skewed clocks, full speed, and both holders lost. 1.2 million audited events, and 22.8 million more from `rove load`. |
| conformance | Passed. |
| the simulator, by the authors | 12,000 new seeds. **One fails:** [the control group needs an operator](restarted-voters.md#limit) after two disks are lost in quick succession. |

| promise | result |
|---|---|
| order; two machines; one verdict; every acknowledged event checked; drops counted and marked | held |
| `state_lost` in time | held: 33 to 36 s after the loss, for exactly the expected probes. [Over a million marks take longer](slow-holders.md). |
| streams, cursors and listings; hosts and hops; unread attributes stay home; upgrades from both releases | held |
| no `limit` before 10,000 events | **broken**: `in` on lists of 60 kB gave `limit` for 26 of 75 triggers within 750 events. Keeping them whole would take [a state of 600 MB](monitor-state.md). |
| `Emit` within 1 ms, at p99.99 | 0.2 to 0.8 ms when idle. **1.0 to 11 ms** in 42 of 46 reports at a load of 16 to 68 on 32 cores, and **1.4 and 3.0 ms** beside the 34 machines |

Not checked: the Node.js, gRPC and OpenTelemetry packages, the page, `replay`, Alertmanager, and upgrades on real machines.

The first pass, and reviews beside it, found these faults. Each was fixed before the second.

| fault | then |
|---|---|
| One key of 18 MiB stalled without end, and a node went down and up every 1.2 s | [large-states.md](large-states.md#moving-whole-states) |
| After an even partition of 8 s, 35 shards waited 33 s | 10.6 s; [slow-holders.md](slow-holders.md) |
| A follower went 1.63 s without a cursor at full speed | 0.57 s. Our reading was that a burst had filled the sockets between two cursors, so one now follows every 256 KiB. |

The load's stream sender became gentler on the way: it waits while answers flow, and goes back to its own node. So figures of overload before and after that are not alike.

# At `e7f3ece`

No verdict was wrong, lost or doubled then either. Under overload, one shared key stalled for 90 s, a backlog caused many inconclusive verdicts, and the audit's subscribers were late.
[Errands](overdue-turns.md), [fairer shares](overload.md) and [a wider window for feeds](verdict-streams-and-forwarding.md) have followed, and none of the three has been seen since.

| run | what |
|---|---|
| 60 machines | Two cores each, and the load on another of eight. Five audits: 1.3 million events and 156,374 verdicts. Four had `rove load` beside them, with 6.1 million more verdicts. |
| one busy machine | All 35 scenarios in full form, and `random` on 3 and 7 nodes (seeds 74001 to 74037), three at a time. 9.5 million events and 1,196,277 verdicts. |
| scripts | What no scenario covers, mostly on the same 32 cores at the same time. They are not kept. |
| the same machine, idle | Seven scenarios, one at a time, for the time limits (seeds 77001 to 77007), and `stuck-disk` with seed 9007. |
| conformance | 43 cases, through `rove check` and on a cluster. All passed. |

## On 60 machines

| faults | events/s, audit and load | the audit's longest wait: acknowledgement, verdict | inconclusive |
|---|---|---|---|
| Power lost on the leader, on one, on two and on all; a pause; an old and an empty disk | 3,000 and 8,000 | 7.0 s, 6.9 s | none |
| Partitions of 3 against 57 and 30 against 30, and one-way in each direction; a disk of 20 operations a second; 3% packet loss; clocks 12 hours apart | 3,000 and 8,000 | 10.7 s, 10.2 s | none |
| Full speed, with power lost on the leader, a pause and an empty disk | 2,000 and 320,000 | 7.4 s, **43 s** | none |
| Two holders back with empty disks; SIGTERM | 3,000 | 31.2 s, 27 s | 1,089 `state_lost`, most of earlier runs' monitors; 30 `missing_event` |
| Full speed with those three faults again, and plain followers on another machine | 2,000 and 329,000 | **92.6 s, 88 s** | **60 `missing_event`** |

The waits include the faults' own lengths. At full speed the load's events waited up to 28 s. All 40 idle monitors that were known to be on
the lost pair were marked, once each. The machines' traffic goes through tunnels, which are slower than a real network.

## What failed

**One shared key stalled for about 90 s.** This was in the last run above. The audit writes one key from 50 machines at 100 events/s. After
some 5,500 events, and 30 s after the last fault, that key's posts began to time out. About 720 events were each tried on 10 to 38 nodes.
The load ended within 20 s, so the stall went on mostly in an idle cluster. Every event was acknowledged in the end, and all 60 inconclusive verdicts were that key's.

The cause is not known. From reading the code, we suspect the home's queue of turns: 60 hosts with turns of up to 100 ms take longer than the
3.5 s after which a host gives up, and retries on other nodes keep the queue full. A fresh cluster on those machines took such a key at 1,000 events/s
for 10 s, with verdicts within 0.15 s. Four tries with 50 or 60 nodes on one machine, three with pauses and one at full speed, did not repeat the stall.

**A backlog at the senders caused 86,231 inconclusive verdicts,** where 270,871 verdicts were expected. Five nodes and the load shared eight cores of the
busy machine, with 500,000 events waiting, a kill, a pause and the default timeout of 30 s. The examples that we read were all `missing_event`, and their traces show events first
reaching a node 50 s after others of their key. That is the limit that [overload.md](overload.md) describes. With a timeout of 3 minutes, streams, HTTP and the library (200,000 waiting) had no
inconclusive verdict. Small posts were answered within 2.2 s, and nodes took at most 188 MiB.

**The audit's subscribers were up to 43 s late at full speed** (p99 32 s). The first pass had 36 s, so `3289451` did not cure it. In the next full-speed run, two plain followers on another machine,
one with no filter, saw 621 probes' verdicts within 1.0 s. They started from `now`, and overlapped at least 35 s of the load. The audit's subscribers start from an older cursor and share the load's machine, whose
processors were 44 to 64% busy. With 60 nodes on one machine, at 436,000 events/s and with no fault, they waited no longer than acknowledgements did. We did not separate slow catching up from that machine's network.

## Promises that the audit checks

All held, in every run. The cases are those of the 37 scenarios, and of five audits that ran beside the scripts.

| promise | cases |
|---|---|
| Verdicts follow the recorded order | 1,202,931 |
| An instance has one verdict, which always reads the same | 2,457,632 |
| Every acknowledged event is checked; none is lost | 1,213,671; 642,557 |
| A published verdict stays | 1,748,253 |
| Nothing is inconclusive without a cause; a monitor that may have missed something is marked | 25,891; 20,294 |
| A cursor resumes exactly on any node; a complete read has all that was final | 3,731,516; 1,169,796 |
| Calls get the documented answers, and get through once faults end | 4,352,991; 1,427,587 |
| The client counts its drops exactly | 588 |
| A gap is pending; a monitor without holders is pending, then inconclusive | 40; 1,485 |
| A monitor keeps the rules of its birth | 195 |
| Bad files, peers and input get a clear refusal; there is only ever one cluster | 207; 12 |
| Data lost for good is said so; what is past `--retain` goes | 14; 2 |

## Promises checked by the scripts

All held.

| subject | result |
|---|---|
| Small posts on kept-alive connections, with and without TLS: bad lines, pipelining, pieces, stalls, half-closing and node failures | The documented answers |
| 7,500 timeouts with no query, after empty disks, after killing all, and on the first release's disks | All had fired within 0.9 s of their time. |
| `state_lost` for about 400 unfinished monitors | Marked after 8.3 to 8.6 s, with a timeout of 6 s. See also the changed tests. |
| 60 versions of 33 kB of rules, through empty disks and an upgrade | Each monitor kept its own. |
| 10,000 events from 1,000 sources, and 1,500 values of 60 kB, through lost disks | The same 5,235 verdicts as `rove check` |
| A rolling upgrade from `2a34841` under the audit, with a kill at each step; large keys on a mixed cluster | Nothing lost |
| `host`, `hops` and `events` | Exact after each of 200 events to random nodes |
| Attributes, with a tap before each peer port | An unread and a guard-only value stayed on their node. A compared one travelled, and so did the unread one once it was asked for. |
| A cluster key | No key or value in the tapped bytes |
| The token; listening beyond loopback without both secrets | 401 on 17 calls, and 200 on `/readyz`; six starts refused |
| A cursor every second; the contract's four metrics | The longest gap through a kill was 0.45 s. |
| `--retain`, `--retain-idle` | Gone after 5.5 s for 4 s, and 25.8 s for 25 s |
| `--no-shards` | It ran 200 monitors and held none. The 100 that went on after its death were whole. |
| `rove forward` to a webhook, with some 500s, a node killed and the forwarder killed three times | All 900 verdicts, in 1,312 deliveries |
| The README's example, `up`, `status`, `explain` and `demo` | As described |

One check never got its cluster, because the script gave it the ports of another check's killed nodes. It passed on ports of its own.

Not checked: the figures for speed, `replay`, `rules test`, the page, Alertmanager, the Node.js, gRPC and OpenTelemetry packages, installing, and a drive's own write cache.

## Time limits

A bold figure is a miss. On the busy machine, 22 of the 37 scenarios missed a limit of this table, and so exited with 1.

| figure | busy machine | idle machine |
|---|---|---|
| affected keys, after a kill, a pause, a cut, deafness or a stuck disk (2 s) | met | at most 0.76 s |
| other keys (250 ms) | met | at most 116 ms; 29 ms for the stuck disk with seed 9007 |
| other keys, with stalled subscribers (2 s) | met | 66 ms |
| other keys' p99 in a burst (at most doubled) | **12.8 to 38.5 ms** | 7.0 to 11.1 ms |
| `Emit`'s p99.99 (1 ms) | **1.04 to 4.9 ms** in those 22, and **1.5 to 5.3 ms** beside the scripts | 0.24 to 0.91 ms |

Beside the 60 machines, `Emit`'s p99.99 was at most 0.7 ms, and **3.1 and 3.7 ms** at full speed. It was **1.7 to 25 ms** with 50 or 60 nodes on one machine.

## Four tests that had been changed

| change | finding |
|---|---|
| `TestEventsWithoutAPlaceAreAnsweredInTime`, in `ac32b89` | **Weaker.** Its visits are now set aside as silent, so it no longer sees a batch that never gets a place. With `Started` left out before the last answer, the whole package passed; before the change it failed. A test with a full window catches that. |
| The script's `state_lost` check accepts a timely mark, or proof that the monitor is whole | **Too weak,** though the contract's aim allows a whole monitor. No event followed the moving of shards, so an outdated copy could not be told from a whole one. After a rolling upgrade, all 395 passed as whole. With one more event for each key before the loss, all 395 were marked, as they must be. |
| The tampering test of `rove load`, in `22608c9` | As strict. The verdicts still pass the proxy, and it still requires exactly one of each fault. |
| The parser's fuzz tests, in `d36e978` and `ebe1615` | As strict up to 10,000 brackets, and stricter on lines of over 1,000 bytes. Deeper input is skipped, since the standard library cannot judge it. 15 s of each passed. |

Reading `3289451` showed no bug.

## Repeated at 9120927

That commit lets [a host whose turn has run out](overdue-turns.md) still commit. Again no verdict was wrong, lost or doubled.

| run | result |
|---|---|
| 25 machines, the first four kinds of run above: 1.2 million audited events, and 2.3 million more verdicts from the load | All promises that the audit checks held. The shared key did not stall, but it had stalled in only one of two runs, on 60 machines. |
| the full-speed run among those | **The load failed its check, with 1,567 `missing_event` for 2,044,165 verdicts.** Its events waited up to 43 s, past the timeout. The four keys that we looked at all ended on one host, which had no fault. We did not find why. |
| one busy machine: 37 scenarios and the scripts, 9.35 million events; conformance | One scenario failed, through the audit's own fault (below). Ten others missed only `Emit`'s p99.99, with 1.06 to 8.1 ms. The backlog caused 100 inconclusive verdicts. |
| the same machine, idle: nine scenarios | Affected keys waited at most 0.71 s, and others 153 ms. `Emit`'s p99.99 was **1.28 and 1.34 ms** in two. |

In `random` with seed 91003, a node stopped on a full disk after the audit had freed it. The audit had not synced the removal of its filler, so a power cut brought that back:
three times of three in a test, and never with a sync. With `c426393` that seed breaks no promise.

The weaker host test has since been joined by one with a full window.

## Earlier passes

**At `5d19718`,** on one machine and on 47, no verdict was wrong, lost or doubled in 5.8 million audited events.

- A sender that half-closed after a run of small posts got no answer, 20 times of 20. `655e75e` fixed that.
- The backlog above caused 206 and 24,107 `missing_event` over streams, and 292 over HTTP.
- With six clusters on six cores, most time limits were missed, and stalled subscribers held other keys up for 34.7 s. On an idle machine of eight cores the burst
  missed its limit (16 to 60 ms), and so did `Emit` twice (1.3 and 1.8 ms).
- A wrong guess: the `state_lost` check first required a mark on every monitor whose holders were destroyed, and failed in four runs. Those monitors were whole, most likely from a former holder.

**At `e58ce6a`,** on one machine, no promise was broken in 10.8 million events. Two tests had become weaker, and were made strict again.
With seed 9007, a stuck disk held other keys up for 600 ms even on an idle machine. Our reading was that the node had just come back and had no seats, so nothing noticed its disk until
rebalancing gave it some. [placing-shards.md](placing-shards.md) has what followed.
