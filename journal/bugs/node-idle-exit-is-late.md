# An idle Node.js program outstayed its 10 s

Found by a tester of the clients (clients-25).

**How it showed.** With its nodes cut off, it took 12.5 s to exit with one URL, and 21 s with three.

**Cause.** A dial keeps the process alive, and one followed another with no pause, both before the last flush and after it.

**Fix.** A pause that keeps nothing alive follows each slow dial. That dial counts toward the 10 s, and the dial under way is aborted when they are over, or at `close`.

**Cost.** Leaving a node whose dial was slow takes 20 ms more.

**Test.** "a program ends while dials to its nodes get no answer" in `exit.test.ts` failed without the fix.

**Rerun.** 10.2 s and 10.3 s.

**It came back** with the rings, which moved the last wait into the exit: 12.3 s with one URL, since the dial no longer counted. It counts again, and the test now checks that, which its limit of 35 s had not.
