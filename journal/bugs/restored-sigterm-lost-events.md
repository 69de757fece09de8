# Python lost events after a program restored SIGTERM's default

**Found by.** A tester of the clients.

**How it showed.** A program set a handler, restored the default, emitted 500 events and got the signal. None arrived.

**Cause.** The client looked at the signal only once for each step of its sender.

**Fix.** Each event looks.

**Cost.** One system call for each `emit`.

The same tester found that [`faulthandler` put the signal off](faulthandler-put-sigterm-off.md).

**Test.** `test_sigterm_waits_for_the_events_and_then_ends_a_process_that`.
