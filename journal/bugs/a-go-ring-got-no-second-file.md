# A Go ring got no second file

**Found** by a tester of the rings. A program with no URL that started on a full tmpfs, or whose files a cleaner had deleted, never delivered an event again.

**Cause.** The file was made once, and a ring with no file had no socket.

**Fix.** A writer with no linked file makes one at its drainer's next look, and at a close that leaves records. It copies the full blocks while emits go on, and holds them up only for the last. A header may use half of the spare quarter.

**Test.** `TestANewFileHasEveryRecordThatIsNotFree` and `TestAClientWithNoURLOutlivesTheDeletionOfItsDirectory`.
