# A damaged record stalled a living writer's ring

**Found by.** The ring's author.

**Cause.** A record that fails its check looks like one that is still being written, so a drainer searched beyond it only once the writer was dead.

**Fix.** A writer appends one record at a time, so a whole record further on proves the damage, unless the bytes between are in memory or were freed. A drainer that is polled and has not moved for a second searches for one, in the file or in a pump's bytes. Go's own drainer knows the ring's end, and searches at once.

The program hears of the drop at once. Its process gets a `*` verdict only at its end, since nobody knows the keys, and the progress carries that to later drainers. A filter of all keys would mark sooner, but one byte would then cost every key its verdicts.

**Tests.** `TestALivingWritersDamagedRecordHoldsUpNoOther` and `TestAScanOfAWritersOwnBytesPassesOnlyWhatIsDamaged`.
