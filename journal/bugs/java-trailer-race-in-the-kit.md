# The kit compared a race in Java's HTTP client

**Found** by a tester who ran the README's test command in a fresh clone. `TestACallerSendsAndGetsTheSameBytes/Java/chunked` then failed in 117 of 240 runs, twelve at a time on 16 idle cores.

**Cause.** That response had a trailer, on which Java 17's client fails, with or without a wrapper. The whole response came in one write, so the failure showed either as the call returned or as its body was read. The test compares each step's result with and without wrappers, and so compared that race.

**Fix.** There are now two responses. One is chunked with no trailer, and comes in one write. The other has the trailer, which the origin sends only once the caller has the header. Every step is still compared, in all languages.

**What was not shown.** On a machine whose cores were all busy, the old test passed 96 of 96 runs, as did the new one. So the fix rests on the order that it forces, and not on a measured difference.
