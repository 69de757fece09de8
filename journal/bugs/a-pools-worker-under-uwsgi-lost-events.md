# A pool's worker under uWSGI lost its events

**Found by** a tester of other fixes to the Python client. `4e200e32` has it too.

**How it showed.** Each request ran `with multiprocessing.Pool(1) as pool: pool.apply(task)`. Of 40 events that the finished tasks had emitted, 23 to 38 never arrived, and no drop was reported.

**Cause.** The worker inherits uWSGI's handler of `SIGTERM`, which is in C and ends the process with no hook. The library puts the signal off only where it has no handler.

**Fix.** Such a worker sends its events at the end of each task, as every worker does outside Linux. A task that is terminated midway can still lose its own.

**Cost.** Those tasks wait for their acknowledgements, and up to 10 s now and then in an outage.

**Test.** `test_a_worker_that_inherits_a_handler_in_c_loses_no_finished_tasks_event` failed without it. The tester's script now loses none of 40.
