# A drainer finished a living writer

**Found** by a tester of the rings. A Python program that had closed its descriptors was taken for dead. Its ring was finished and cut short, so it lost events with no mark, or died of SIGBUS.

**Cause.** A socket that refused was proof of death.

**Fix.** A writer is dead only if its file's lock is free too. A session whose stem has a new file stops without finishing, and a deleted file that somebody else has open no longer counts as forsaken. Go's socket gets its name only once it listens.

**What it broke at first.** The lock of a mapped file can outlast its process by a moment, even past the parent's wait. So an agent that was stopped just after a kill took the writer for living, and left its ring. A stopping drainer now waits for any ring whose socket refuses.

**Test.** `TestAWriterThatHasItsFileLockedLivesThoughItsSocketRefuses` and `TestEveryEventIsDeliveredOnceTheFaultsStop`.
