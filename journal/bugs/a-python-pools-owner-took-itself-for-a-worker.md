# A Python pool's owner took itself for a worker

**Found by** a tester of the last fixes, in two forms.

**How it showed.** A spawned process, such as a worker of uvicorn, made a forking pool before its first flow. Each of its flows was then `inconclusive`, ten times in ten. That was a regression from `548a9442`, which no release has.
Under uWSGI, a worker that made a pool before its first event was needlessly unsure too, eight times in eight. One that forked a plain child missed its marks, and half of the paid parcels were falsely `violated`. That form is older.

**Cause.** A spawned process took any frame of a pool's module for a sign that it was a worker. Since `548a9442` it also looks before it forks, when a pool's owner has such frames.
uWSGI forks with none of Python's hooks. Its worker noticed that only after its own next fork, so it made a table that the child lacked, and took the pool's frames for those that had made it.

**Fix.** Only the function that a worker runs counts as the sign. A process also notices an earlier fork before it forks again, and then reads nothing from its callers.

**A wrong turn.** The first tests forked in C beside the client's threads, and hung with and without the fix. They now fork in Python and keep the hook from noticing. The tester's script for real uWSGI holds.

**Tests.** `test_a_spawned_child_that_makes_a_pool_is_not_its_worker`, `test_a_child_of_an_unnoticed_fork_that_makes_a_pool_is_not_its_worker` and `test_a_child_of_an_unnoticed_fork_sees_the_marks_of_its_own_child` all failed without the fix.

**A pool with its own loop.** The next tester found that this fix made a mapped task sure in a subclass of `Pool` that does not run `worker`, and so falsely `violated`. The functions that run mapped tasks now count too (`test_a_mapped_task_is_unsure_in_a_pool_with_its_own_loop`).
A task of `apply` in such a pool, or one of billiard or pebble, shows no such frame.

**Any pool.** A child of multiprocessing now counts as a possible worker if it is a daemon, or if the module of its target has `pool` or `executor` in its name. Its flows with no token are unsure, and so is the flow that it inherited.
It keeps that flow, since a plain daemon has every right to it, and the doubt settles. A server's worker is neither, so it stays sure. Doubting every child would have made each race in a job of several processes `unordered`.
The tests are `test_any_task_is_unsure_in_a_pool_with_its_own_loop` and `test_a_worker_of_another_librarys_pool_doubts_the_flow_that_made_it`.
