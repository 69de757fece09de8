# A Python program that dumped its stack ended 15 s after SIGTERM

**Found by** a tester of the clients.

**How it showed.** A program called `faulthandler.register(SIGTERM, chain=True)` after its first event. It ran on for 15 s after the signal, and ended by `SIGALRM`.

**Cause.** `faulthandler` has one registration for each signal. The program's took the bytes that wake [the client's thread](../last-events-at-sigterm.md), and kept the client's alarm as the handler to chain to.

**Fix.** After chaining, `faulthandler` sets its handler anew. The client adds `SA_RESTART` to it, and takes the loss of that flag, together with a running alarm, for the signal. The program gets its dump, sends its events, and ends by `SIGTERM`.

**Weighed on paper.** A finalizer on the client's file would see the takeover and could restore the default, but the last events would be lost. Relaying the dump through the socket would lose it in a stuck program, where it is wanted. The alarm alone can be the program's own.

**Cost.** The thread looks ten times a second.

**Still open.** `faulthandler.unregister(SIGTERM)` leaves the bare alarm as the handler, which erases no flag. No fix was tried.

**Tests.** The two cases that dump a stack in `test_sigterm_waits_for_the_events_and_then_ends_a_process_that`, and `test_a_program_that_uses_faulthandler_is_not_ended_unasked`.
