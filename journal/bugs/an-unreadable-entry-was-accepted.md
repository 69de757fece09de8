# A follower accepted an entry that it could not read

**Found** by `TestDamagedFramesCrashNothing`, when the simulator's generators were split and its draws changed.

**How it showed.** A frame with one changed byte was well-formed as a batch, but an entry in it was not. The follower logged it, and decoding it later panicked. Since it was on the disk, so would each start. Real nodes need damage that TCP's checksum misses, on a link with no cluster key.

**Cause.** Entries are decoded only when they are first read, and the batch's check looked only at their lengths.

**Fix.** An append or a promise is refused as malformed unless each of its entries can be decoded. That costs a follower one more pass over an entry's lengths.

**Test.** `TestDamagedFramesCrashNothing` failed in its default draws without the fix, and passed under eleven streams with it. `TestAnEntryThatCannotBeReadIsRefused` does not depend on draws.
