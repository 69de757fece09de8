# A key that was born across a reset got no mark

**Found** by reading the code, while fixing operator-10. It was shown in the simulator only.

**Cause.** It is the host that marks a new key in a shard that has been reset. A host that had folded the key's event before it knew of the reset sent that commit again afterwards,
and the home accepted it. So an event that waited out the outage could make a lost key look new and whole.

**Fix.** While a shard marks new keys, its home refuses a birth without a mark, and the host folds the event again (`overlooksReset`).

**Cost.** One more round trip for such a key.

**Test.** `TestKeyThatIsBornAcrossAResetIsMarked` got no verdict without the fix.

## A drop notice got past that check

**Found by** a tester of the fixes to `rove recover`, who looked for the mistake of [the lookup after a restore](lookup-after-restore-gives-false-violation.md) elsewhere.

**How it showed.** Three of nine machines were lost, and a drop notice for each of 100 parcels waited out the outage. Later than `--retain` after the recover came an event that resumed the parcel's lost ones.
In two runs, 6 and 9 parcels were `violated`, and 13 under `160ee38`. With the notices after the recover, none was. Three earlier scripts, with a restore or with five nodes, did not show it.

**Cause.** The home took any mark on a birth as proof that its host knew of the reset. The notice gave the mark `dropped`, which does not tell a monitor that it may lack events.

**Fix.** A commit now has a flag for that knowledge, and the home asks for the flag.

**Cost.** The flag takes the last free bit of a record's flags in format 3.

**Test.** `TestKeyThatIsBornWithADropAcrossAResetHasItsPastInDoubt` had the false violations without the fix. With it, two real runs had none.
