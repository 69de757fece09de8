# The store in the simulator

## The problem

The simulator's disk was a map. The store had its own random tests against a model, but no test ran the two together below real processes. So nothing checked that the core keeps the store's rules: that a lane reads only its own rows, that a value is dead after the next change, or that an import goes into a table that is empty on disk too.
A rewrite of the commit path leans on all of those.

## The invariant

At every read, and after every power cut, the store has exactly what the model has.

## Options

The store has goroutines for syncs, checkpoints, merges, reads and copies. A run must still follow from its seed, or a failure among 30,000 seeds can't be replayed.

| option | finding |
|---|---|
| Let the store's callbacks drive the core | On paper: their order depends on the scheduler, so no seed replays. |
| Run the store under `testing/synctest`, and gate each file operation | On paper: the syncer waits on a pipe, which that package does not count as blocked. Goroutines would still race within one step. |
| Rewrite the store as a step function | On paper: about 7,000 lines, and it would give up the syncs and merges that run beside the loop. |
| **Run the store in step with the model** | Chosen. The model decides when things end, the store supplies the bytes, and its goroutines race freely behind that. |

A read that the model calls slow is only a hint, since `Get` always answers. A checkpoint runs beside the core until the next thing that needs it to be over. An import's last bytes are held back until the model is done.

A power cut was the hard part. A torn write keeps a random number of records, which would make the run depend on the store's layout. So the store first syncs the records that the model keeps. The write of the rest is then torn, and a second store opens the result and checks it.
If that has no further record, the node restarts from the torn files, and otherwise from the clean ones. The core sees the same either way.

## Figures

Thirty seeds took 32 s of CPU with the store and 21 s without, on a busy machine. 1,500 seeds passed with it, so it found no bug. One seed in 13 of the random faults now has it.
Four bugs were planted in the store: no sync of the log, none of the hot rows, a clear that a checkpoint forgets, and hot rows that return to the wrong lane. Each was found within 8 s.

## What it does not cover

- A cut never falls inside a checkpoint or a merge. `TestPowerLossAtEveryPoint` does that for the store alone.
- The core never sees the store's own timing, so a lost wake-up from `Fetched` would not show.
- A failure that depends on the store's own races may need several tries of its seed.
