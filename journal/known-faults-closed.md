# The known faults of the first release, checked again

Outside checks of `fd5eef8` left 45 reproductions. Each is a small program or a file with its rules, run against the built binary or the
libraries. They are not in this repository. All were run once more at `4290e26`, on one busy machine.
42 pass unchanged. Two name a path that has moved, and pass with the path mended. One is wrong for the new design.

## Promises

| reproduction | result |
|---|---|
| One machine is down, the others crash, and one returns with an old disk | Passes. None of 600 verdicts is lost. |
| One client overflows beside another's 80,000 keys | Passes. None is marked, and no violation is hidden. |
| Events come after a key has expired | Passes. No false violation, silent pass or second verdict, in 100 of each. |
| A client knows that it has lost an edge | Passes. No false violation in 100. |
| A cursor is used after all disks are restored | Passes. It gets 410. |
| A cursor is used after its verdicts have expired | Passes. None of 500 is skipped without a 410. |
| SIGTERM comes while there is no leader | Passes. None of 2,000 monitors is lost. |
| One link among three nodes is cut, and then two disks are lost | Passes. None of 1,000 verdicts is lost. Its proxy reads only the framing of peer connections, which has not changed. |
| A block on disk is corrupt | Passes. The node stopped in 18 of 18 rounds, with no wrong lookup. |
| Events are refused while their entity has no rules | Passes. All 200 monitors are marked. Events that die unacknowledged with their process still leave no mark. |
| `Emit` runs on a large shared flow | Passes. 11 of 5,000 calls took over 1 ms, and 24 in the control. |
| A holder returns, and its messages with states are lost | **Wrong now.** See below. |

The last one waits for `state_lost`. A holder that returns with a whole log now leads again, so nobody needs those messages. All 58 monitors
answered within 2.1 s of the kill, and still had their event 25 s later, so a mark would have no cause. When the holder stays away, the mark comes after 5.2 s, with a timeout of 5 s.
Three scripts in `internal/verify/sim` stand for it, with the same limit of 15 s past the timeout: `TestHolderInReachThatSendsNoStateCountsAsGone`,
`TestHolderThatCannotLeadDelaysNoMark` and `TestLeaderThatKeepsCrashingCountsAsGone`.

## Other software

| reproduction | result |
|---|---|
| Nodes have different time-zone files | Passes. |
| Large integers, similar strings and `type` in CEL | Passes. |
| gRPC's `SendHeader` comes before the first reply | Passes. |
| Node.js follows a 303 | Passes. |
| Node.js calls `fetch(url, request)` | Passes. |
| OpenTelemetry extracts from an empty carrier | Passes. |
| Behind nginx: a large response header, 256 shards, and the cursor of 4,096 shards | All three pass. |
| A node is cut off, and asked for `/readyz` | Passes. |
| A disk hangs, under the shipped alerts | Passes. Two alerts fire. |
| A node runs out of descriptors | Passes. |
| A certificate is renewed | Passes. |
| A token ends in a newline | Passes. |
| Unusual HTTP requests | Passes. |
| Name lookups take 3.5 s | It imports two packages that have moved, and passes with their new paths. `TestPeerIsReachedThroughASlowLookup` covers it. |
| The systemd unit has a private key | It reads a page that has moved, and passes with the new path. It only reads the unit, and no test here runs systemd. |

## Files

| reproduction | result |
|---|---|
| A forbidden event has no link to its trigger | Passes, with `unordered`. |
| An answer is later than `within` | Passes, as inconclusive. |
| CSV rows are newest first, with two time columns | Passes. It is refused, and the message names `--time`. |
| A table of spans; CSV with CR line ends | Both pass, with the right verdicts. |
| A clock log has an unclear layout; one lacks a host | Both pass. They are refused, and the messages name the flags. |
| A clock log has other lines; has JSON in its texts; is GoVector's merged output | All three pass, with the right verdicts. |
| XES declares an encoding; has nameless traces | Both pass, with the right verdicts. |
| Traces in JSON | Passes, with the right verdict. |
| Mistakes: a no-break space, several runs in a log, a test file named `.YAML` | All three pass. |

## Tests that were replaced

The tests of the control group, of placement and of the simulator were compared with those of `fd5eef8`, line by line.
[Porting the scripts](porting-the-scripts.md) and [restarted voters](restarted-voters.md) list most of the changes. These were not listed, or had become weaker:

| test | finding | now |
|---|---|---|
| `TestRandomFaults` | Its default had gone from 300 seeds to 200. | It has 450. |
| The same | Both holders are lost in 2 of its 16 plots, where it was 4 of 12. The others went to any two members, old disks and zones. | It is 8 of 24. With 450 seeds, no other plot is played less often than before. |
| `TestATailOfLargeStatesFitsAFrame` | It was deleted with nothing in its place. A tail no longer goes in one message. | `TestATailOfLargeStatesIsSentAnEntryAtATime` checks the new bound. |
| `TestFeedGoesOnWhenNoRelayWorks` | `TestHubsGoDirectWhenNoRelayWorks` has a tighter limit, but a quarter of the load's length. | The load lasts 2 s again. |
| `TestBusyFeedComesThroughRelays` | Its successor allows 15 ms for 10, but counts from the event and not from its acknowledgement. | Unchanged. |
| `TestAPairThatCannotTalkIsKeptApart` | No member is replaced for a cut link any more. | `TestCutLinkTakesADetourUntilItHeals` requires that events are acknowledged in a second, with no new view. |
| `TestAMemberIsSentOlderStateOnlyWhereItMayLackIt` | It tested a function that is gone. | `TestSpareGetsWholeStates` and the byte limits in `large_test.go` cover the behaviour. |
| `TestKeysOfAPausedNodeFillNoWindow` | It ran on eight nodes, where it had run on five. On five, keys for which the paused node is only a spare waited 125 ms, and the limit is 100. | It runs on both, and counts those keys. They [wait 91 ms](commits-across-an-epoch.md). |
| `TestPowerCutHealsDespiteOneBadDiskOrMissingMachine` | The 5 s are now for serving, and full copies may take 4 s more. That holds for every flaw, not only for a missing machine. | The other flaws have their old limit again. |

## A new check from outside

A separate program, written from the documentation, drew 13 rules of all kinds from each seed and evaluated them by brute force. It sent events through HTTP and both libraries to
3 to 9 nodes on one busy machine, each in its own network namespace. Nodes were killed, paused, cut off and given old or empty disks, singly, in pairs, by zone and all at once.
In 48 runs, with about 400 faults and 2 million events, no verdict was wrong, and none was missing or given twice unless its key was marked or a restore declared. It did not test unsynced writes, clocks set apart or an aged cluster.

Four runs failed at first. Three were mistakes of the checker: it miscounted a restore, and didn't allow that a conflicting event stands once the first is lost, or that an event which a library gives up may have arrived.
In the fourth, 66 posts took 6 to 8 s just after a 14 s outage, with a load average over 100. The checker did not yet record its own stalls, and the same seed did not show it again, so the cause is not known.

## The same check at `c726e71`

The check ran again with new seeds, on 3 to 9 nodes, seven or eight runs at a time on 16 busy cores. All 21 runs at `c726e71` held, with 203 faults and 890,000 events.
Three of 32 runs at `2670c3d` failed, with 381 faults and 1.7 million events. The two commits have the same replication code.

| promise, at `c726e71` | result |
|---|---|
| Order, two machines, one verdict, nothing silent, a cause for every doubt | Held. |
| Cursors, listings, lookups, hops, zones, expiry, declared restores, changed and withdrawn rules, counted drops | Held. |
| Bad input, sizes, 200 rules, attributes that stay home, the token, the cluster key, HTTPS, `rove check`'s exit codes | Held, in 35 checks by a second script. |
| An upgrade from `fd5eef8` under load | Held. All 3,222 verdicts came once, after SIGKILL and after SIGTERM. Mixed releases refuse each other, and the fixtures of both formats open. |
| `state_lost` within 15 s of the timeout | Held in these runs, but **missed after a power cut** at `2670c3d`. See below. |
| `Emit` within 1 ms | **Missed** on this busy machine, by 4,636 of 386,757 calls in the two libraries. |

In a fresh clone of `2670c3d` with an empty build cache, `go run ./cmd/rove demo` took 64 s and its audit held, with a p99.99 of 1.12 ms for `Emit`. `go vet ./...` passed.

Two of the three failures were the checker's. It expected the mark of a `never` rule that had been withdrawn before the matching event was sent.

The third was a real delay, with nothing wrong or unmarked. After a power cut, both holders returned with old disks and a spare was 20 s late. `state_lost` came 32 s after the restart, where a timeout of 12 s allows 27.
Our first guess was that three failures excuse this. A smaller test showed otherwise. It cut the power of five nodes, and one never returned:

| old disks | all 64 shards serve after |
|---|---|
| none | 15 s |
| one, and every shard keeps a whole holder | 26 s |
| one, whose fellow holder is the absent node | 49 s; the states are given up after 38 s |
| two | 59 to 60 s |

At those commits a candidate counted its 10 s wait for silent acceptors from the start of the epoch. So each new epoch waited for the same node again.

## The same check at `475cde6`

`8338a29` fixed the repeated 10 s wait that the section above records. The wait for an absent acceptor now spans epochs.

One round ran at `475cde6`, with new seeds and all runs at once on 16 cores. Nothing was run twice.

| check | result |
|---|---|
| Eight runs under load on 4 to 7 nodes: no faults, single, zone, double, expiry, restore, repeated power cuts, two old disks | All held, with 51 faults and 345,523 events. |
| Upgrades from `fd5eef8`, and mixed releases | The tests pass. |
| A power cut of five nodes, with one old disk and one node that never returns | All 64 shards serve after 27 s, where it was 49 s. The 13 that had no whole holder give up their states then, where it was 38 s. The case of two old disks was not timed again. |
| `Emit` within 1 ms | Still **missed** on this busy machine, by 2,670 of 148,642 calls. The checker counts these and fails no run for them. |
