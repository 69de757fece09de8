# A reader got a shard's last verdicts again after a recover

**Found by** the simulator, in seed 10508897 of `TestRandomFaults` at `6171a0a3`. It was not tried on real nodes.

**How it showed.** Three of six nodes lost power, and an operator recovered the cluster. Two followers got 410, with a cursor that went back two entries, and then the same verdicts again.

**Cause.** We have not confirmed it for that seed. The followers' cursors had a later ballot than the surviving entries seem to have had, so the reset could not tell that they had read those.
The page of promises states that limit for a home that the survivors never heard from. A later election of the same home does the same.

**Open.** No fix was tried. A cursor does not say whether another home came between two ballots, and to assume that none did could skip a verdict.
`TestACursorFromAHomeThatWasElectedAgainRepeatsNothing` is expected to fail. It also checks that no verdict is skipped.
