# `rove emit` read nothing until a node had answered

**Found by** a tester of doubt and deadlines.

**How it showed.** `rove emit` started on a pipe while its node was paused. All 20 answers passed `within: 1s`, though they were written 4 s after their triggers.

**Cause.** A line counts from when it is read, and the command first asked a node for its state and its retention. The lines of that wait all got one time.

**Fix.** It opens and reads its input beside those calls. The opening is aside too, since it waits for a pipe's first byte, and a wrong URL must still be reported at once.

**Cost.** None.

**Test.** `TestEmitReadsItsLinesBeforeAnyNodeHasAnswered`.
