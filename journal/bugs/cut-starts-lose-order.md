# Starts that were cut to the millisecond lost an order

**Found by** a tester of the files and commands (files-2). With the same SDK, `await Charge; await Ship` seemed to overlap, and about half of 200 correct traces were `violated`.

**Cause.** An overlap of any length was taken for concurrency, also one shorter than the error of the starts. A parent lost its wait for its last child in the same way.

**Fix.** The slack of [the other half of this bug](cut-starts-reverse-order.md) makes such a pair unsure, and the note says why. The record can't tell an `await` from a short overlap, but its user often can.
So `--awaited` orders each close pair that has only one possible order. That can't make a circle, since every such edge leads to a span whose middle is later. A pair that may have had either order stays unsure.

**Test.** `TestCloseSpansAreOrderedOnceTheyAreSaidToBeAwaited` had no mark and lacked three edges without the fix. The tester's script now holds, and so does its control.
