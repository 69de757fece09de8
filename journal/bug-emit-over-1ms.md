# `Emit` did work of its own that took over 1 ms

Found by a tester of the clients (clients-24, R35).

**How it showed.** In a Node.js flow of 9,000 keys, 200 of 200 calls took over 1 ms. In a Go program that makes garbage, `Emit` was late about twice as often as a loop of its median length.

**Cause.** Node.js copied the flow's map after its token was taken. In Go, nearly every new key allocated, since a table kept one spare state and answers evict many at once.

**Fix.** Node.js writes to a small map beside the token. Go keeps up to 256 spare states in each table.

**Other ways.** We guessed that the allocations caused most of Go's late calls, and they did not. In one execution trace of 45 late calls, 21 were preempted by the scheduler, 13 showed no event of the runtime, 4 waited for a key table's lock, and 6 met the garbage collector. `Emit` took 1.7 times the loop's total time, since the loop matches its median, so it is open to preemption that much longer. The lock's waits were left as they are.

**Test.** "emitting does not copy a wide flow" in `clients/node/test/edges.test.ts` failed without the fix. `TestNewKeysTakeTheStatesOfEvictedOnes` counted 99 allocations for 100 keys.

**Rerun.** The wide flow had 1 late call of 200, and then 0. With only the Node.js fix the script failed for Go with garbage, at 60 late calls against the loop's 17. With both it held, at 48 against 26. **That margin is thin:** four runs of just that part gave 48, 84, 104 and 94, against 21, 49, 28 and 43.
