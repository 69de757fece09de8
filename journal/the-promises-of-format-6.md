# The promises of format 6, checked from outside

A tester who wrote none of rove, and who is a model, listed what it promises, recorded what callers sent and got while unchanged nodes failed under load, and checked the record with a separate oracle.
The record showed no lost event, no repeated verdict and no wrong judgement of an order. It showed one late answer that passed, which is fixed, and two smaller bugs, which are [open](../docs/known-issues.md).

## The promises

The sources are the project's brief (B), the contract (C), the README (R) and [the page of promises](../docs/concepts/promises.md) (P). The results and counts are those of 16 runs of `141e903e`.

| # | promise | source | result |
|---|---|---|---|
| 1 | `satisfied` and `violated` follow the recorded order, for every kind of rule, and only ready events decide. | BCRP | held: 768,795 judgements |
| 2 | An acknowledged event is on two disks: one machine's failure, even with an old or empty disk, loses nothing and marks nothing. | BCRP | held: 90 empty and 12 old disks, 60,912 lookups |
| 3 | An instance has at most one verdict, which always reads the same. | BCRP | held: 1.1 million verdicts |
| 4 | Every acknowledged event is checked. A gap is pending, and then `inconclusive`. | BCP | held: 8,186 `missing_event` |
| 5 | A monitor that may have missed something is marked. | BCRP | held |
| 6 | Nothing is `inconclusive` without its cause. | CP | held |
| 7 | If both holders fail, their monitors are marked and never get 404, with no operator. A published verdict outlives any two machines. | BCP | held: 6 double failures, which lost no state, and 288 lost states in a later run |
| 8 | A repeat changes nothing. A conflict gets 409 and a mark, and the first event stands. | C | held: 228 posts with conflicts |
| 9 | A post is answered in 5 s, and a refusal has `Retry-After`. | C | held: 137,573 refusals |
| 10 | No late answer passes, by the ages that senders state, give or take 0.25 s. | CRP | held: 51,182 answers across a fault. **Broken at `4ac51421`** (find 1) |
| 11 | A timely answer counts, if it is stored in time or a working node has it. | CP | held, but for 15 cases of two known issues. **Broken at `4ac51421`** (find 1) |
| 12 | No timeout is early, or later than 2 s when calm, 5 s after a planned restart and 10 s after a failure. | CP | **broken** (find 2) |
| 13 | Time in which the whole cluster is down does not count. A pause of most voters does, unless most restart. | CP | held: 9 pauses of most voters |
| 14 | An unsure trigger is not decided before its doubt settles, and a posted doubt settles only under `settle`. | CP | held: 27,550 verdicts `unsure` |
| 15 | A settled verdict is that of the true order, or its key is marked. No doubt settles while a library holds an earlier event. | CP | held: 14,285 settled verdicts |
| 16 | Doubt ends unless somebody is unheard, and gives `unordered` only for a race. | CP | held: 5,284 `unordered` |
| 17 | An emitted event outlives its process's `SIGKILL`. | CP | held: 21,515 events |
| 18 | A process whose ring is lost gets a `*` verdict, and one whose ring is delivered does not. | CP | held: 16 lost rings |
| 19 | A full buffer drops events, and their monitors are marked. | BP | held: 3,676 drops |
| 20 | A cursor resumes on any node with exactly the rest, and comes each second. It never skips or repeats without a 410. | C | held: 80 streams, 26 answers of 410 |
| 21 | A complete listing has all that was final. Searches, summaries and counts agree with it. | C | held: 605 listings, 2,685 summaries |
| 22 | A lookup is right, and a monitor moves to the node of its last event. | BC | held: 16,695 hosts |
| 23 | Causes, labels, records, explanations and the resolution `late` are right. | C | held: 8,022 explanations. Find 3 is an exception |
| 24 | A put reaches all new keys, and old ones only with `--existing-keys`. Sets and shadow rules stay apart. | C | held: 206 puts |
| 25 | A withdrawn rule gives no more verdicts. | C | held: 70 withdrawals |
| 26 | No key expires early, and an event for an expired one gives `*` `expired`. | CP | held: 1 event for an expired key, and 29 in later runs |
| 27 | Losing one of three zones loses nothing and marks nothing, also with reserves and nodes without shards. | C | held: 22 losses of a zone |
| 28 | SIGTERM hands everything over, nodes join and are removed, and the cluster heals with no node ending by itself. | C | held: 4 handovers, 6 joins, 4 removals |
| 29 | A power cut of all machines loses nothing, even if one disk comes back old or empty. | C | held |
| 30 | `/readyz` gives 503 within 5 s on a node that is cut off. | C | held: 3 cuts |
| 31 | A backup has all that was acknowledged when it began. | C | held: 791 events |
| 32 | After a restore or a recovery each key is whole or marked, and no verdict flips. | CP | held: 5 resets |
| 33 | A key that never ends is judged past 10,000 events. | CRP | held: 12 keys, of up to 30,209 events |
| 34 | Emitting returns within 1 ms, and touches no socket or disk. | BP | not checked |
| 35 | A hop has two copies and a verdict three, and two disks publish alone only if neither hears a third. | BCP | not checked |
| 36 | Attributes that no rule reads stay on their node. | BC | not checked |
| 37 | Drop filters mark at most one in 1,000 other keys. | CP | not checked |
| 38 | A full disk ends no node. | CP | not checked |
| 39 | Tokens and the cluster key guard all calls, and no token travels in the clear by default. | CP | not checked |
| 40 | Adjacent releases mix, and earlier disks open whole. | CP | not checked |
| 41 | No size within the stated limits is refused, and bad input gets 400. | CP | not checked |
| 42 | Empty founders found no second cluster, nothing passes between identities, and `rove salvage` reads a disk that missed a recovery. | CP | not checked |
| 43 | `rove check` and an archive give a cluster's verdicts. | C | not checked |
| 44 | Connectors, transactions, `rove agent` and the other three libraries keep order and lose nothing. | CR | not checked |
| 45 | `rove token`, `rove resolve` and `rove forward` do what they say. | C | not checked |
| 46 | It serves 400 machines and 80,000 monitors, takes a 10x burst, and lets light senders pass in an overload. | BR | not checked |

## Finds

Each was met in a recorded run. A script then repeated the first two on real processes, and passed with the trigger left out.

1. **[A slow handshake aged a stream](bugs/a-slow-handshake-ages-a-stream.md).** One answer from the Go library passed 0.6 s late, 24 s after an outage that had starved the program as it reconnected. Reading the code gave a cause that fits. With a pause of 0.8 s in the handshake, 50 of 50 late answers passed and 50 of 50 timely ones were `overdue`, in 3 of 3 runs. `9b151a3e` fixed it, and the script then passed.
2. **[A refused event holds a timeout after it is stored](bugs/a-refused-event-holds-a-timeout-after-it-is-stored.md).** After a planned restart, about 220 of 2,800 timeouts were over 5 s late, and the latest 6.2 s, in 4 of 4 runs. It was 2.1 s if no caller tried the node. One recorded timeout was also 10.1 s late after a kill and a restart 4 s later, which the script did not repeat.
3. **[A pass that a recovery takes back](bugs/a-retracted-pass-has-no-annotations.md)** has no annotations, record or services, in 3 of 3 recoveries.

The reference also gave `"settled":true` to triggers that come after their doubt has settled. They have no such flag, and the page now says so.

## Method

The recorder is an earlier tester's, adapted to format 6. It is not in the repository. Each node has a network namespace, and in two runs a file system of its own, which loses what was not synced at a kill.

- **The load** is random causal graphs, out of order and with repeats, gaps, drops and conflicts, at about 200 to 1,300 events a second. It has every kind of rule in three sets, one of which keeps changing. Seven HTTP senders in ten state ages.
- **The Go library** sends a fifth of the keys. Besides, two processes a second emit a key into a node's directory of rings, and get `SIGKILL` as soon as the last emit has returned.
- **Unsure events hide real edges,** which only the record has. So the checker compares each settled verdict with the true order.
- **The faults** are kills, pauses, cuts (whole, one-way, of one link, or lossy), planned restarts, hung, old and empty disks, lost zones, outages, pauses of the senders, backups, restores and recoveries.
- **The checker** knows a span for each event's emit, arrival and readiness. It complains only if a verdict is wrong at both ends.

Three recent fixes had no outside test, and got plans of their own. None showed a fault.

| fix | plan |
|---|---|
| No quorum in one zone | Three or four holders of two zones are cut off for up to 2.5 s. As they return, the third zone loses its disks. It ran on 6, 17 and 21 nodes, the last two with reserves and nodes without shards. |
| The clock after pauses and restarts | Most voters pause for up to 6 s while another restarts, on 3, 5 and 17 nodes. The checker counts all of that time against an answer. |
| Long rests | Bursts on 9 nodes with one lane each. The record can't show that a node took a long rest, and its bounds are seconds, so this checks only the verdicts. |

### Checks that followed the contract

- An answer is timed from its trigger's emit, where it was timed from its readiness. That is stricter for late answers, and an answer with no age must now be acknowledged in time to count.
- A resolution may appear beside a verdict. Doubt has the reason `unsure`, and may settle.
- `missing_event` may take ten pending timeouts while events of over 6 s old arrive. That excused 1,379 timeouts from their upper bound. In a calm trial run, a few such events made other keys' timeouts 25 s late.
- An instance that waits across a put for existing keys may be `no_start`, and a ring's event may be dropped after half of its retention.
- After a reset the checker is stricter: an id has one text between two resets, and nothing repeats without a 410.

### Planted errors

A script spoils a clean record in 78 ways, one at a time, and wants a certain complaint for each. Among them are flipped verdicts, shifted ages, early settling, a killed process's lost event, skipped and repeated verdicts, and a backup that lacks events.
All 78 got their complaint. In the two tries before, two plants and then one had not, and we rewrote those plants, which relied on cases that a short record may lack.

## Runs

All ran on six cores of a shared machine, with a pending timeout of 8 s. A fault is counted once for each node that it hit.

| build | runs | faults | events | verdicts | complaints that stood |
|---|---|---|---|---|---|
| `4ac51421` | 16 | 440 | 562,585 | 1,068,660 | finds 1 to 3 |
| `141e903e` | 16 | 439 | 560,935 | 1,102,579 | finds 2 and 3 |

Four later runs, of `4aaa3db3` and `e11b51a8`, had more expiry, the clock's plan after a further fix, and the loss of both holders' disks, which random pairs had never hit. No complaint stood.

Nine earlier or single runs of `4ac51421` served to adapt the checker. Its own mistakes, there and later, included these: it added the slack after an outage in place of before it, it wanted a settled verdict to allow for an event that was never sent, it wanted doubt to settle on a key that still had a gap, and it expected `state_lost` on a key that already had its one mark.

Timeouts of `141e903e` were at most 1.0 s late when calm, 5.9 s after a planned restart, 10.0 s after a failure, and 6.1 s after the last of several faults. Of 88,272 emits, 156 took over 1 ms and the slowest 67 ms, on cores that were at times full.

## What the record can't check

- Promises 34 to 46. It sees that nothing is lost, but not where it is stored, nor what nodes send each other.
- Clocks that differ or leap, long round trips, full disks, a real overload, TLS, and clusters of over 21 nodes.
- Timeouts while the cores had no idle time, which it does not time.
- Needless marks in the three runs with two or more failures at once. There it only wants each key to be whole or marked.
- Needless `unsure` near a long fault, a lost disk or several faults, since a sender may then have been unheard.
- When a killed process's events were acknowledged. It wants them by the end of the run.

## The last run

`66dd9a01` got 17 runs with 417 faults, 584,217 events and 1,160,551 verdicts, on ten cores that the simulator also used. Only the fix of [a slow start](bugs/a-slow-start-lengthened-an-outage.md) came after it.
Thirty of the 33 promises held. No acknowledged event was lost, no order was misjudged, and no late answer passed. The run was not repeated.

| promise | what broke it |
|---|---|
| 11, a timely answer counts | One answer was `overdue` though it was acknowledged in time. A node that was stopping for a restart had refused events in its past, which were stored elsewhere only around the deadline. We did not trace it further. |
| 12, prompt timeouts | It is the known wait after a planned restart, of up to 6.1 s. |
| 21, counts agree | One count by rule was 1,958, where at least 1,961 had been final 1.2 s before. That run's cores were mostly full. |

The checker found 76 of the 78 planted errors in this record. It missed a late timeout and a slow answer of a well node. It does not time those while the cores are full, which may be why, so this run says little about waits.

## Leads

- Seven killed processes and one living one got a `*` verdict although all their events were checked. In like cases that we read, the process's node had been away for 7 s or more, or a recovery had marked it. The manual allows that, but nothing takes the mark back.
- A doubt on a key with a gap ends as `unsure` with the message that a node or a sender was not heard, although all were well.
