# The audit of the finished round

The promises were listed afresh from the README, the docs and the contract, and checked from outside, through HTTP, both libraries and the commands.
**No verdict was wrong, lost or doubled, and no acknowledged event was lost without a mark.** The check found four faults, and three are fixed.
**One stands: when an aged cluster lost two disks on a busy machine, marks and acknowledgements took minutes.** `Emit` misses its 1 ms on busy machines.

## Method

A recorder sends keys with random causal graphs, gaps, drops, conflicts and repeats, under 13 random rules of all kinds. It changes the rules under load, withdraws one, overflows two
clients and sends one key of up to 10,000 events. A judge evaluates the rules by brute force, and holds the record against each promise. Neither shares code with rove, and neither is kept here.
[An earlier check](known-faults-closed.md) used them on young clusters. This one added:

- **An aged cluster** of 5.08 million parcels and 7,626,400 verdicts, which `fd5eef8` wrote. All old verdicts are read twice in each run, from changing nodes, and their count and checksum must not change.
  Some old keys get a new trigger that follows an old one, and so must get its outcome.
- **Overlapping faults.** While one disk is copied again, other nodes are killed, paused or cut off. In many runs one node at a time also has a narrow link, or next to no CPU.
- **More readers and senders:** `rove forward`, which is killed every 5 to 20 s, the counts of `/v1/verdicts/newest`, and `rove load` beside the recorder.
- **An upgrade by the changelog's steps,** with the Go and Node.js libraries of `fd5eef8` running throughout, and the new forwarder resuming from the old one's cursor file.
  `TestUpgradeUnderLoad` has the old Go library and an old cursor, but no forwarder and no Node.js.

To test the judge, a record that held was doctored in 26 ways, such as a flipped outcome, a missing mark, a skipped verdict and a lost event. It caught all 26.

## The runs

Every run had a new seed. On one machine there were 3 to 9 nodes, in network namespaces, with a pending timeout of 12 s. Up to five clusters shared 8 or 16 busy cores.

| where | commit | runs | aged | faults | recorded events | verdicts judged | runs that failed |
|---|---|---|---|---|---|---|---|
| one machine | five, from `f6be0ff` to `68d6804` | 25 | 6 | 184 | 678,000 | 1.6 million | 1, and 5 through [mistakes of the check](#mistakes-of-the-check) |
| one machine | `e122053` | 25 | 7 | 189 | 799,000 | 1.9 million | 1 |
| one machine | `6d11133` | 15 | 4 | 103 | 404,000 | 940,000 | 2 |
| 33 machines | `731a0d9` | 4 | 4 | | 438,000 | 1.1 million | none, but see the first fault below |
| 33 machines | `6d11133` | 2 | 2 | | 156,000 | 380,000 | none |

The 33 machines had one core each, in three zones, with a timeout of 30 s. They were first given 400,000 or more parcels, and had 10,000 events/s from `rove load` beside the recorder.
Their faults overlapped: power cuts on one, three, a zone and all; pauses; partitions, also one-way; an old and an empty disk; a zone lost with its disks; both holders lost; slow disks; and late, lossy and narrow links.
Their clocks were from 3 days behind to 440 days ahead, and some jumped under load. Their traffic goes through tunnels, which are slower than a real network.

Two scripts made 53 further checks, at `e122053` and at `6d11133`. All passed.

## The promises

The results and counts are those of `6d11133`, on one machine and on the 33.

| promise | how it was checked | result |
|---|---|---|
| Verdicts follow the recorded order | 1.3 million verdicts against the evaluator, and 278,000 against `rove check` | Held. |
| One machine or zone failing loses nothing | 160,000 lookups count the events; 4,652 old keys got a new trigger | Held. |
| One verdict, which reads the same and stays | Every stream, listing and lookup is compared; 63 million old verdicts were read again | Held. |
| Nothing silent | Every verdict and mark that the evaluator wants must come | Held. |
| A cause for every doubt | Each reason needs its cause in the record | Held, but for one key that [an old client marked](#misses). |
| Drops are counted and marked | 125,000 drops by both libraries | Held. |
| `state_lost` within 15 s of the timeout | Marks are timed | Held on young clusters, and on the 33, after 31 to 35 s. **Broken on the aged cluster.** |
| Cursors resume exactly, or get 410; listings are complete; counts agree | Three followers that change nodes; 1,022 complete listings | Held. |
| `rove forward` delivers at least once | 368,000 verdicts, over 116 starts | Held. |
| A post is answered within 5 s | Every post is timed | Held, except at a node that was itself frozen, cut off or without power. |
| `/readyz`; hosts and hops; members spread over the zones | A cut-off node; a key that visits each node; 39,603 lookups | Held. |
| A monitor keeps its rules; a withdrawn rule stops | A change and a withdrawal under load | Held. |
| Expired keys are marked, and not judged | 440 late events | Held. |
| Old disks and declared restores | Power cuts with old disks, and two restores. `e122053` had five restores, one of them aged. | Held. |
| An upgrade from `fd5eef8` | Two runs, one aged, and `TestUpgradeUnderLoad`; the fixtures of both formats | Nothing was lost, skipped or doubled. |
| Sizes, bad input, the window for conflicts, exact totals, deadlines of replayed events, parts, stalled keys | The scripts | Held. |
| Attributes stay home; tokens, the cluster key, HTTPS and changes of secrets; expired data leaves the files | The scripts | Held. |
| Empty founders found no second cluster; `rove recover` leaves each key whole or marked | The scripts | Held. |
| `Emit` within 1 ms | Every call is timed | **Missed** by 3,859 of 222,540 calls on the busy machine, and by 233 of 76,305 beside the 33. |

## The fault that stands

At `6d11133`, with seed 61012, both holders of 204 shards of the aged cluster came back with empty disks. For 45 s more, single nodes were restarted, cut off or made to stutter.
One node became the home of all those shards, and gave their states up after about 40 s. It was marked down 59 times in the run, and two others 27 and 28 times.

Acknowledgements waited up to 255 s, and for most events of that minute over 100 s. Of 18 idle keys whose marks were late, one got it after 239 s, where 27 s are allowed.
The old keys' 27,000 marks took over five minutes. After 300 s, 550 shards still lacked a copy. No verdict was wrong, and every key that had to be marked was.

We did not find the cause. The cores were shared with up to four other clusters and with the whole test suite, at a load average of about 150.
To tell how much that mattered, the same seed ran once more on 32 idle cores. Every promise held there, and the longest acknowledgement took 19 s. That does not undo the failure: nodes that are
short of time while they mark and copy an aged shard can keep each other down for minutes. An aged run at `d2f57c9` that also lost states had timely marks, and waits of 22 s.

## Faults that were fixed

| fault | how it showed | fix |
|---|---|---|
| A starting node accepted connections, and answered none until its store was open. | On disks of 40 and 60 operations a second, opening took 14 to 19 s after a power cut. About 100 posts waited over 5 s. | `5054f71`. Callers are refused at once. |
| A node gave up its handover when the others seemed down for a second. | On the aged cluster with starved cores, it exited with 1 after 18 s, with 601 shards left. Nothing was lost. | `e122053`. It waits for them. Three aged handovers then finished, but we did not cause the same moment again. |
| After an upgrade of an aged cluster, asking for the newest verdicts stalled acknowledgements. Each question made every shard build a part of its catalog at once. | At 1,000 events/s the longest wait was 26.5 s with a question every 1.5 s, and 0.29 s with none, side by side. One run had waits of 43 s and 160 inconclusive verdicts before its first fault. | `6d11133`. The longest wait with questions was 22 ms, though on a quieter machine. |

**The judge passed the run that showed the third fault.** It accepts `missing_event` whenever an acknowledgement was late, and does not ask why it was late. We saw the fault only by reading the waits.

## Misses

- **A client of `fd5eef8` that overflows can mark another entity's keys.** In an aged upgrade at `6d11133`, one old parcel got `*` `dropped`, though the old clients wrote no parcels. The changelog says so, and the judge failed the run.
- **One aged upgrade at `e122053` was not fully copied within the check's 300 s.** It served after a few seconds, and kept every promise about verdicts. 599 shards were left, at a load average of up to 96, and they went on at 8 a second.
  Other aged upgrades took 16, 225 and 229 s. The nodes are killed over about 1.5 s, and in that time `fd5eef8` marks the first ones down.
- **With three members of a shard failed, the timeout starts late.** After a power cut both holders came back with old disks, and the witness 20 s later. The marks came a whole timeout after that.
- **The `rove load` of `fd5eef8` stops reading** some time after an upgrade, when another entity gives the new reason `unordered`. That it chokes on the reason is our reading of its code. The cluster had all its verdicts.
- **Late events are inconclusive.** On starved cores one aged run had waits of 15 s, with a timeout of 12 s, and 101 of the load's keys were marked.
  When a zone was lost for 50 s, `rove load` had 14,844 `missing_event`. Its addresses were listed zone by zone, so some of its clients knew only that zone. The recorder's events waited 8.5 s at most.

## Mistakes of the check

| mistake | replaced by |
|---|---|
| It wanted the old `rove load` to hear all its verdicts. | The cluster's listing must have exactly the verdicts and violations that the load expects. |
| It failed any inconclusive verdict of the load. | Each must have a reason that fits the faults and the waits. |
| Whether it timed the marks after three failures hung on an unrelated random number. It counted from the power cut. | It always times them, from the witness's return. |
| It sent long cursors to `fd5eef8` by `POST`, which that release lacks. Two aged upgrades failed so. | `GET`. |
| The aged run that was meant to restore at `6d11133` ran out of time before its restore. | One more aged run, which restored and held. The tables above leave it out. |
| The first double failure on real machines hit two nodes that held no shard together. | A run that looks up a pair first. |

## Not checked

The page, `replay`'s readers, `rules test`, transactions and the outbox, `EmitAll`, the HTTP, gRPC and OpenTelemetry adapters, Alertmanager, `--no-shards`, the deployment files and the figures for speed.
Full and failing disks were left to `rove audit`. On real machines there was no upgrade, declared restore or forwarder. A kill on one machine keeps the page cache, so only the real machines tested syncs.
