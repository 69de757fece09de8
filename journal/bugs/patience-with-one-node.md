# Patience with one node held all keys up

Found by a tester of the fixes for stalls. The fix for [late marks](late-marks-on-a-starved-cluster.md) caused it, and no release had it.

**How it showed.** One real node was paused three times for 0.8 s, was well for 4 s, and then froze. Among three nodes all keys waited 3.7 s, where they had waited 0.5 s before that fix.
Among five, events went on, but lookups and listings waited over 3 s.

**Cause.** Three stalls in 20 s earned a process 3 s of patience. Among three nodes no spare stands in, so its shards wait until the control group declares it down.
A hung disk got that patience twice, from its own node and from the leader.

**Fix.** The leader allows no more patience than the second largest request, and tells all nodes so in its pings. One late node is one failure, and the others can afford the work of its death.
A hung disk gets patience once.

**Cost.** A node that is late alone is declared down at each long stall, as in `160ee38`.

## After pauses that all nodes share

A tester of this fix paused all three nodes three times for 0.8 s, left them well for 5.5 s, and froze one. All keys waited 3.7 s, against 0.6 s at `160ee38`.

Patience now ends after 5 s with no stall. I first tried 3 s, but nodes that stall every 5 s then changed their leader again and again (`TestLateLeadersAreNotReplacedAgainAndAgain`).
`TestANodeIsReplacedWithinASecondLongAfterPausesOfAll` fails without this, and the tester's script now holds.

**Still open.** Within those 5 s, the failure of one node is noticed up to 3 s late. `TestANodeIsReplacedWithinASecondSoonAfterPausesOfAll` is expected to fail.
We keep patience, since without it a starved cluster gave its marks minutes late.
Pings have a new field, within format 3.

**Test.** All nine cases of `TestANodeThatWasPausedBeforeIsReplacedWithinASecond` failed without the fix. `TestANodeThatIsOnlyLateIsNotDeclaredDownAgainAndAgain` asked for patience with a lone node,
which is what broke the promise. It and `TestPatienceWithALateNodeEnds` now have a second late node, and the same limits.

**Rerun.** On real nodes, keys waited 0.5 s for a frozen node of three, and 0.6 s for a hung disk. Among five, with the leader frozen, a listing waited 0.6 s.

## Attempts at the first 5 s

Both ran in the simulator, and neither was kept.

| change | the open test | deaths in `TestANodeThatIsOnlyLateIsNotDeclaredDownAgainAndAgain` | views in `TestLateLeadersAreNotReplacedAgainAndAgain` |
|---|---|---|---|
| Patience is 0.3 s. | still waits over 1 s | 31, and it fails | 152, and it fails |
| Patience ends after 1.8 s with no stall. | holds | 17, and it fails | 207, and it fails |

The second also only shortens the time in which a freeze is noticed late.
