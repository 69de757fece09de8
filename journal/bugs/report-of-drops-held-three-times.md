# A report of drops was held three times

**Found by.** The author of [the drop filters](../drop-filters-in-the-shards.md), whose Go client peaked at 414 MiB after 10 million drops.

**Cause.** The filter was copied into pieces and those into frames, and all three lived until the last frame was made.

**Fix.** Each piece becomes a frame at once, and the filter lets go of its parts as it goes.

**Result.** A program with only the filters of 10 million keys had 143 MiB before its report. The report took it to 237 MiB before the fix and to 179 after, in one run each. The whole client was not measured again.

**What stays.** An entity has two filters of up to 32 MiB, and the collector doubles that.

**Test.** `TestAReportOfDropsIsNotKeptBesideItsFilter`.
