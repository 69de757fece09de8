# An entity with no rules made its neighbour's keys unsure

**Found by.** A tester of the connectors.

**How it showed.** A topic's earliest records were gone, and one of its two entities had no rules. After a restart, the other entity gave 0 of 100 real violations, all being `unsure`.

**Cause.** The waiting entity stays at offset 0, so each new reader found the gap again, and a break concerned the whole partition. The same happened when retention took records that only the waiting entity lacked.

**Fix.** A break that is found behind the front concerns only the entities that read there. The next break at the front joins them all again. Ignoring a gap below the last break would have mended only the restart, and is wrong after a truncation, which reuses offsets.

**Tests.** `TestABreakBehindTheFrontLeavesOtherEntitiesSure` and `TestABreakBehindTheFrontConcernsItsEntitiesUntilItHeals`.
