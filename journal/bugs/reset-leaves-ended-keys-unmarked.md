# A restore or a recover left ended keys unmarked

**Found** by comparing the manual with the contract (K9 of the list of weaker promises). The contract marks "known monitors at once" after a declared restore, and the manual excepted those that had ended.

**How it showed.** Five nodes with 20,000 delivered parcels were restored, and the restore was declared. After 40 s no parcel had a mark.
A second delivery that was acknowledged after the backup is gone with its violation, so a reader who was behind learned nothing unless somebody looked that key up before it expired.

**Cause.** `home.inDoubt` treated a reset like the loss of both holders, where the contract does leave ended monitors until their next event.

**Fix** (`shard/sweep.go`, `shard/review.go`). Any monitor from before a reset is in doubt. For one retention after a reset, a new home sweeps its shard at once, as it does for a drop filter.
The simulator's allowance for a mark that only a lookup gives is gone.

**Cost.** A restore gives one `*` verdict for each ended key that is still kept, and keeps those keys for one more retention. Five nodes on 12 shared cores marked 200,000 in 5 s, and the slowest post meanwhile took 0.4 s.
With `--shards 4` that took 24 s, since one shard fires about 2,500 timers a second. Other timers [waited behind them](ended-marks-delay-timeouts.md).

**Test.** `TestAResetMarksEndedMonitorsUnprompted` saw no verdict without the fix.
