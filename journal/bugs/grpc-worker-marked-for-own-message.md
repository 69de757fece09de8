# A gRPC worker was marked for its own message

Found by a reviewer of the fix that carries a stream's order to late branches.

**How it showed.** A caller made each `Recv` in a new goroutine, as code with a timeout does, and forked a worker for each message. 8 of 10 correct releases were inconclusive, which `160ee38` had satisfied.

**Cause.** Once the reading goroutine changes, a branch may be the reader, so it is marked for the stream's news. That included what had come before the branch began. A clock lists only the latest events, so the worker's first event hid that it already followed that.

**Fix.** A branch remembers what the stream had brought when it began, and is marked only for keys that have changed since.

**Cost.** A branch keeps one earlier token of the stream alive. Such a worker is still marked for a key that a later message brings again.

**Test.** `TestAWorkerIsNotMarkedForItsOwnMessage` had a mark without the fix.

**Rerun.** 10 of 10 were satisfied.
