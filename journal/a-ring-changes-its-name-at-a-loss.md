# A ring changes its name at a loss

**Problem.** A ring with a damaged record was "lossy" for good: it answered no roll and never finished. Its process got no `*` while it lived, and since it showed life, no doubt in the whole cluster settled again.

**Choice.** The cluster already gives a `*` and a lost span to a name that is abandoned. So the drainer names the ring, and at once names it `NAME/1`. An item in the ledger holds the damage until a node has acknowledged that, and the progress counts only the losses before `free`. So a drainer that dies in between leaves the next one to find the same damage and use the same names. The count is in the byte that said "lossy", which a drainer of format 6 still reads as that. Damage within a second counts as one loss.

**Options that lost.**

- Abandoning a fresh name, and going on under the old one. A new sender need not answer for the time before it came, so a doubt could settle past the lost event.
- Having the drainer store the `*` itself. That needs a new frame, gives no lost span, and does not work against a node of format 6.
