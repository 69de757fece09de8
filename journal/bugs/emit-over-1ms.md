# `Emit` did work of its own that took over 1 ms

Found by a tester of the clients (clients-24, R35).

**How it showed.** In a Node.js flow of 9,000 keys, 200 of 200 calls took over 1 ms. In a Go program that makes garbage, `Emit` was late about twice as often as a loop of its median length.

**Cause.** Node.js copied the flow's map after its token was taken. In Go, nearly every new key allocated, since a table kept one spare state and answers evict many at once.

**Fix.** Node.js writes to a small map beside the token. Go keeps up to 256 spare states in each table.

**Other ways.** We guessed that the allocations caused most of Go's late calls, and they did not. In one execution trace of 45 late calls, 21 were preempted by the scheduler, 13 showed no event of the runtime, 4 waited for a key table's lock, and 6 met the garbage collector. `Emit` took 1.7 times the loop's total time, since the loop matches its median, so it is open to preemption that much longer. The lock's waits were left as they are.

**Test.** "emitting does not copy a wide flow" in `clients/node/test/edges.test.ts` failed without the fix. `TestNewKeysTakeTheStatesOfEvictedOnes` counted 99 allocations for 100 keys.

**Rerun.** The wide flow had 1 late call of 200, and then 0. With only the Node.js fix the script failed for Go with garbage, at 60 late calls against the loop's 17. With both it held, at 48 against 26. **That margin is thin:** four runs of just that part gave 48, 84, 104 and 94, against 21, 49, 28 and 43.

## Second fix

**Found by** a rerun of that script, which failed in five of six runs on an idle machine.

**Cause.** In three execution traces, 20 to 25 of the 152 to 214 late calls were the library's own doing. About two thirds of those slept on a key table's lock, which the reader of answers takes for each event.
The rest worked for the garbage collector. They allocated key states, grew a map, or made a slab after two collections had emptied its `sync.Pool`.

**Fix.** Keys lie in fixed buckets with a lock each, and a release takes only the lock of the ring and of the key that it evicts (`client/buckets.go`). Spare slabs, items and states wait in bounded channels, which outlast collections (`client/spares.go`).
While a table fills, each release makes a spare state.

**Wrong guess.** We suspected the filter of evicted keys. It allocates nothing in `Emit` in this workload, though its lookup is one more cache miss in which a call can be preempted.

**Cost.** A client that has had a few dozen keys keeps 0.6 MiB of buckets, and a process keeps up to 5 MiB of spare memory after a burst. With full buffers, a lookup passes about nine keys.

**Tests.** `TestSteadyEmitsAllocateNothingBetweenCollections` counted up to 357 allocations for 250 events without the fix, and `TestEmitDoesNotWaitForAStalledRelease` waited. `TestKeysThatAreEvictedAsTheyReturnKeepTheirOrder` guards the new locking.

**Rerun.** In two traces, none of 102 and 103 late calls waited for a lock or worked for the collector inside `Emit`. They were preempted by the runtime or showed no event of it, as the control loop's 30 and 62 did.
**The script still fails** on two cores of an overloaded machine: in four of four runs, against three of four for the old code in turn with it. There it counts mostly preemptions, also for the unchanged Node.js client. No idle machine was at hand.

**Still open.** `Emit` allocates while a backlog grows, for a context with no flow and in a flow of several keys (`TestEmitNeverAllocates`). A context that it returns has to be allocated. We did not try to have another goroutine allocate ahead of a backlog.
An event that is dropped with no notice still takes the ring's lock.
