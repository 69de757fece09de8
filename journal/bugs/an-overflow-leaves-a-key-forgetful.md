# One overflow left a key forgetful for life

**Found** by a tester of the fixes to long keys and full disks, on real nodes.

**How it showed.** 66,000 sources waited briefly for one event. Long after, a new process that resumed was `missing_event`, and the key got `state_lost` though no machine had failed.

**Cause.** Lapsed sources had an eighth of the room, which ran out before a cut could retire them. The monitor then raised the flag that a lost state raises.

**Fix.** They may take the sources to four times the limit, and cuts retire them long before. The state also records why it lacks events, so a later mark says `limit`. For a state of format 4, the home supplies that when the first mark expires.

**Rejected,** on paper. A row written at once could be stored without its state, and the trigger would pass for a repeat with no verdict. A filter of forgotten processes would block others by chance.

**Cost.** A flood's state is larger until the next cuts.

**Still open.** A key that overflowed before `rove upgrade finalize`, or with all 29 MiB in use, has no record of what it forgot, so what resumes stays `missing_event`. We looked for a sign that a process is new. A first event that comes after the overflow is none, since its second may have overtaken it and been forgotten. To judge then could give a false alarm. Before the finalize, such a key's later marks can still say `state_lost`.

**Tests.** `TestAFloodOfSourcesLeavesAKeyAbleToJudge` and `TestAnOverflowInFormat4IsNoLostState`. `TestANewProcessResumesAfterAnOverflowInFormat4` is expected to fail.
