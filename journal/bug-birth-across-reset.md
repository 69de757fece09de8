# A key that was born across a reset got no mark

**Found** by reading the code, while fixing operator-10. It was shown in the simulator only.

**Cause.** It is the host that marks a new key in a shard that has been reset. A host that had folded the key's event before it knew of the reset sent that commit again afterwards,
and the home accepted it. So an event that waited out the outage could make a lost key look new and whole.

**Fix.** While a shard marks new keys, its home refuses a birth without a mark, and the host folds the event again (`overlooksReset`).

**Cost.** One more round trip for such a key.

**Test.** `TestKeyThatIsBornAcrossAResetIsMarked` got no verdict without the fix.
