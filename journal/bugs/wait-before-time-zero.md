# A wait that began before the cluster's time

The simulator's checker folds events at the time 0. Once a trigger could count from an earlier copy of itself, its wait began at a negative time.
That lay before the end of a loss that had never happened, so the instance got the deadline 0, which a record cannot hold.
`TestRandomFaults` panicked with seed 7 in the full checks. A wait now begins at 0 or later.
