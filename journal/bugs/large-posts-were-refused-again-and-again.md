# Large posts were refused again and again

**Found** in a profile of a cluster that was offered twice its capacity through HTTP, and carried 65% of it.

**Cause.** A large post waited for at most 1.2 s in a line of about four, and each refusal reads and searches the whole body.

**Fix.** It stays for up to 3.2 s while the line moves, and the cluster carried 95%. See [the design](../twice-the-capacity.md#posts).

**Tests.** `TestALargeBodyStaysInALineThatMoves` and `TestALargeBodyWaitsOnForAQuotaThatMoves`. The set-up of `TestABodyThatGets429KeepsItsFirstArrival` now sends its four bodies in turn, so that its line never moves.
