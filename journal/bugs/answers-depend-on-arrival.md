# Two answers depended on the order of arrival

**Found by** the project, which had recorded it (R20). A message of `w || w` named its pair in either order. An unknown match of `never` marks the key or not, by whether a sure match comes within 2 s.

**Cause.** The message followed the search, which starts from the newest event. The mark is a timeout.

**Fix.** A pair that fits either term is named in the order of its sources.

The mark stays, and no fix is possible within the contract. If no sure match ever comes, the key must get its `*` after a finite wait, and a verdict can't be taken back. If the sure match comes first, it decides, and nothing hangs on the unknown. So with any wait, a sure match that is later than the wait gives another result, just as a late event does for `missing_event`. The rule's own verdict is `violated` in both orders. To mark in both orders would make a key inconclusive with nothing in doubt. The promises now state this, and `TestAnUnknownMatchMarksAKeyOnlyIfNoSureOneComesInTime` checks both sides of the wait. Which of several matches a `never` names also depends on arrival, since it is given at the first.

**Test.** `TestAConcurrentPairIsNamedAlikeInAnyOrder` got `w (b:1) || w (a:1)` without the fix.

**Rerun.** The row has no script.
