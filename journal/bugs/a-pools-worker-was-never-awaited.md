# A pool's worker was never awaited

**Found** by a tester of the rings. A worker of `multiprocessing.Pool` with only a URL was cut off. Doubt settled without its events, so 10 of 10 healthy keys were `violated`, and the loss of its ring got no `*`.

**Cause.** A pool ends its workers with `SIGTERM`. So that such a worker would get no false `*`, its pump appended the end at every tick. The cluster then took it for finished between any two events.

**Fix.** A worker appends the end only as it exits. Between tasks its guard for `SIGTERM` stands, so the pool's signal lets it do that. The library learns that a task begins by wrapping the worker's end of the queue of tasks, as it already did for results.

| other option | why it lost |
|---|---|
| Keep the guard at all times. | A task that is stuck in C would outlive `terminate` by 15 s, and ending such tasks is what that call is for. |
| No guard, and the parent adopts the rings. | A parent may have no client, and a ring may be in memory. Each `with Pool()` would then give false marks. |

**A wrong guess.** The first version kept the 2 s in which a new process hopes for a drainer and sets no guard. A short pool with no drainer then left its rings without an end.

**Cost.** A worker with no drainer that is terminated within a task dies with no end, as a killed process does. A neighbour delivers its ring, or else it gets a `*`.

The tests are `test_a_pools_worker_appends_no_end_while_it_lives` and `test_an_idle_worker_ends_its_ring_as_its_pool_ends_it`.
