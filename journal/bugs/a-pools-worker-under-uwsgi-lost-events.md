# A pool's worker under uWSGI lost its events

**Found by** a tester of other fixes to the Python client. `4e200e32` has it too, and it is still open.

**How it showed.** Each request ran `with multiprocessing.Pool(1) as pool: pool.apply(task)`. Of 40 events that the finished tasks had emitted, 23 to 38 never arrived, and no drop was reported.

**Cause.** The worker inherits uWSGI's handler of `SIGTERM`, which is in C and ends the process with no hook. The library puts the signal off only where it has no handler.

**Built, and undone.** Such a worker sent its events at the end of each task, as every worker does outside Linux. The tester's script then lost none of 40.
But the next tester found that the flush holds the pool's shared lock, so a request with four workers took 40 s in an outage in place of 0.09. And an old hang came six times as often: 15 of 549 requests, against 6 of 1,384 before and 1 of 780 at `4e200e32`.
In that hang a worker is saying farewell to its node as the signal comes. We infer that uWSGI's handler deadlocks there. Flushing before the lock gave 10 s and 1 hang of 240, in one run.

**A second attempt** set the signal back to its default in each pool's worker under uWSGI, so that the usual postponement would cover it. It still lost 25 of 40 events, and 5 of 783 requests hung. We did not find out why.

**Test.** `test_a_worker_that_inherits_a_handler_in_c_loses_no_finished_tasks_event` is expected to fail. The hang has no test.
