# Python lost a SIGTERM that came while its guard was being set

**Found by.** A tester of the clients, in [the fix for terminated tasks](terminated-tasks-and-uvicorn-lost-events.md).

**How it showed.** With 24 workers on four busy cores, about one `with Pool()` in twelve took 15 s to end. If its tasks cancelled alarms, it hung.

**Cause.** Setting the guard takes several system calls, and a signal between them only started the alarm. That fix had made a task set it again at each event after an idle moment.

**Fix.** The first time, the thread blocks the signal over those steps. Later, one `sigaction` puts the saved handler back. Blocking alone lost on paper, since the signal would then go to another thread of the program.

**What failed.** With just that, the 76th pool still hung. A new thread of the client's could take the signal before it had blocked it. Waiting for it to do so did not help: six of six runs hung under a heavier load.
In a thread that has yet to run Python, `faulthandler` writes no byte. So the client's threads are now born with the signal blocked.

**Why the earlier fix stays.** Undoing it would make `Pool.terminate` prompt in an outage, and for a task that is stuck in C. But it would again lose events unmarked, even those of tasks that had ended, and that is worse than a wait.

**What remains.** Another thread of the program can still take a signal during the first setting, which a process does once. So can one that runs no Python, while the client starts a thread. Then only the alarm ends the process, or for an instant nothing does. `test_sigterm_ends_a_program_although_a_thread_with_no_python_takes_it` shows such a thread, and is expected to fail.

**Test.** The two cases about the guard in `test_sigterm_waits_for_the_events_and_then_ends_a_process_that`, and `test_a_thread_of_the_client_is_born_with_sigterm_blocked`.
