# Bugs in the quorum protocol

The protocol was attacked in the simulator after it was written, with sicker machines, forced takeovers, and two new
checks against what the disks have synced (see [the simulator](../docs/internals/testing.md#the-simulator)). Those two checks found
no bug, though they find eight planted ones within ten seeds. The bugs lay around the core: in repairs, in what counts as
an empty disk, and in overload. All times and sizes here are simulated.

## Wrong answers and shards that stayed down

| bug | how it showed | fix | script |
|---|---|---|---|
| A monitor got two `*` verdicts. A version that a new leader logs again is in the tail twice, and the write-off listed both. | 1 seed in 6,000, with two old disks | List each key once. | `TestVersionThatIsLoggedTwiceGetsOneMark` |
| Published verdicts vanished after one old disk and one late machine among three. The control group went on from a likely log, and forgot the epoch that had them. | 5 seeds in 4,000 | The control group waits. | `TestOldDiskAndLateMachineLoseNoVerdict` |
| A witness that the view had already promoted finished its repair, and waited for an epoch that never came. | 2 seeds in 4,000 | It leads at once. | `TestPromotedWitnessLeadsAfterItsRepair` |
| A power cut just after three spares were seated needed an operator. Their disks had nothing of the shard, and counted as wiped. | 1 seed in 4,000 | A disk records the epoch in which it was first used. | `TestPowerCutAmongNewSparesNeedsNoOperator` |
| A holder that led, and crashed on reading its table, restarted the witness's wait each time. No mark ever came. | Reading, after an old script failed for another reason | The deadline stands until the holder has done some good. | `TestLeaderThatKeepsCrashingCountsAsGone` |
| A lookup of an unreadable state said `inconclusive`, and no verdict followed. | A new script | The lookup schedules the mark. | `TestAnUnreadableStateIsALostState` |
| An election of a few ticks, in an epoch over 3 s old, was reported as a lost shard. | The view changed during a flood | The time counts from the election's start. | `TestSlowTakeoverIsNotALostShard` |
| That fix hid a lost shard from `rove recover`, since its two holders ended each other's campaigns every second. | 2 seeds in 6,000 | While nobody has led in the epoch, the time counts from its start. | `TestRivalCandidatesStillReportALostShard` |
| Among three machines, cutting the link between the control group's leader and another put verdicts on two. | A new script | The control group's messages take detours too. | `TestCutLinkPublishesNoVerdictOnTwoMachines` |
| A campaign before a node's first view crashed it. | The first seeds with forced takeovers | It does nothing. | Random runs |

For the new spares, two simpler rules were rejected. Trusting empty disks whenever all have answered would let three
wiped machines pass unnoticed. Marking a disk as seated when it first sees the view would make a wiped one look merely
old after its second restart. The rule chosen is that an empty disk is a newcomer's if some log has an entry from its
first epoch or later, since that entry's leader had adopted all that an earlier disk in its place could have held.
A later seed had spares that joined the cluster after the shard's last entry, and the same fix cured one more in those 10,000. So a disk also counts as its node's
first if, in its first view, no shard has to hear from an earlier process of that node. Both rules were later [replaced](knowing-a-bad-disk.md).

## Overload

| bug | figures | fix |
|---|---|---|
| The usual time of an answer followed the leader's own disk, which gives most samples. So under load every peer was late, and the spares got everything. | 455 bytes an event, and 285 after the fix | Take the median of the peers' means. |
| A candidate asked again every 100 ms, and each promise brought up to 4 KB. A busy one never caught up with its answers. | Its queue was 108 s long and growing when the run ended | The wait doubles, and a repeated promise has no entries. |
| Commits go on without a slow member, so nothing held its queue down. | 13 s of queue | A late peer gets 32 KB at a time. |
| Uneven queues caused takeovers. | 185 elections in 256 shards, and 51 after the fix | A crowded host waits three times as long as its late commits take. |
| A flood's first second brought an appeal storm. | About 30,000 appeals, and 1,200 after the fixes | Appeals that change no leader have a budget. |
| The first redirect of an epoch named the home, and made a host send everything again. | 8,370 commits sent in a flood's first second, and 5,314 after | Such a redirect is ignored. |
| A commit of 60 KB kept whichever holder led busy, so the lead went back and forth. | 3.0 states' worth of bytes, where 2.9 are allowed | A request may take 1 µs longer for each byte. |
| A large key that was copied ahead for a waiting hop was copied again with the rest. | 2 of 8 states' worth | The copy skips its record. |
| After a takeover, a verdict waited for the last host's patient commit, which was still with the stalled home. | Over 40 ms | A host whose commit is refused tells the last host who leads. |

The first guess was that takeovers explained every failing overload script. With takeovers switched off, three of five still failed.

These were tried and dropped. A pause that grows between appeals helped a flood's first two seconds, from 5,500 events to
7,100 on average, but ordinary lateness at a busy host would keep it long, and delay the appeal that matters. Probing a silent peer once for
all shards gained nothing. Neither did 8 KB in flight to a late peer, or sending nothing to an overdue spare.

## Still open

`TestCrowdedKeyMovesInAnOverloadedCluster` fails. Its flood takes about 11 s where the last release took 8. The difference
is in the first three seconds, when all keepers seem late and the spares are sent everything. Events then wait past the time at which
their senders are told to try again, and some writer is unlucky twice. With the spares switched off the flood took 9.8 s, and two seeds of three passed.

A holder that is replaced early, because a large hop waits for it, may get a successor outside the home's next team. The shard is then copied a second time.
