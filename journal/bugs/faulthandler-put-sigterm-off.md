# A Python program that dumped its stack ended 15 s after SIGTERM

**Found by** a tester of the clients.

**How it showed.** A program called `faulthandler.register(SIGTERM, chain=True)` after its first event. It ran on for 15 s after the signal, and ended by `SIGALRM`.

**Cause.** `faulthandler` has one registration for each signal. The program's took the bytes that wake [the client's thread](../last-events-at-sigterm.md), and kept the client's alarm as the handler to chain to.

**The attempt.** After chaining, `faulthandler` sets its handler anew. The client adds `SA_RESTART` to it, and takes the loss of that flag, together with a running alarm, for the signal. The program gets its dump, sends its events, and ends by `SIGTERM`.

**Weighed on paper.** A finalizer on the client's file would see the takeover and could restore the default, but the last events would be lost. Relaying the dump through the socket would lose it in a stuck program, where it is wanted. The alarm alone can be the program's own.

**Why it was undone.** A tester of it saw a program killed that got no signal. A new registration or `siginterrupt` also clears the flag, and the alarm was the program's own. That is worse than an end that comes 15 s late.

**Still open.** So is the same delay after `faulthandler.unregister(SIGTERM)`. A program that also cancels alarms outlives the signal.

**Tests.** `test_sigterm_ends_a_program_that_gives_it_to_faulthandler` is expected to fail. `test_a_program_that_uses_faulthandler_is_not_ended_unasked` has the cases that the attempt broke.

**Why that test once passed.** It took any status but 0 for the signal's. `signal.raise_signal` releases the interpreter's lock, so the dump of all threads reads frames that are changing, and CPython can crash.
Of 3,000 runs, one ended by `SIGSEGV`, and none did with `all_threads=False`. With no rove and three busy threads, 72 of 3,000 did, and none when the signal was raised under the lock.
The test now raises it in that way, with and without `all_threads` and a sleep. Only status 0 counts as the known bug.
One of those cases crashed once on Python 3.14, as its own `faulthandler` dumped a thread that was running. A program without rove crashed too, in 2 of 300 runs with many dumps. So that case now dumps only its own thread.
