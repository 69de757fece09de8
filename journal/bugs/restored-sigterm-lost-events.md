# Python lost events after a program restored SIGTERM's default

**Found by.** A tester of the clients.

**How it showed.** A program set a handler, restored the default, emitted 500 events and got the signal. None arrived.

**Cause.** The client looked at the signal only once for each step of its sender.

**Fix.** Each event looks.

**Cost.** One system call for each `emit`.

**Still open.** The same tester found that a program's own `faulthandler.register(SIGTERM, chain=True)`, after its first event, replaces the client's and inherits its alarm. The program then ends 15 s late, by `SIGALRM`.
`faulthandler` has one registration for each signal, and tells nobody its arguments, so the client can't make it anew. No fix was tried.

**Tests.** `test_sigterm_waits_for_the_events_and_then_ends_a_process_that`, and for the open part `test_sigterm_ends_a_program_that_dumps_its_stack_first`.
