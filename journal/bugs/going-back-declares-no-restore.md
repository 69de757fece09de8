# The steps for going back to an earlier release did not declare a restore

**Found** by a tester of the operator's tools, who followed the changelog.

**How it showed.** On three real nodes, we upgraded from `160ee38`, sent events for 20 old and 20 new keys, put the copies back and started the old binary. None of the 40 keys got a mark, and a second `delivered` on each new key broke no rule.

**Cause.** The changelog said to keep copies of the data directories, but not that putting them back is a restore. A cluster can't tell one from a power cut.

**Fix.** The changelog gives the command. With it, all 40 keys got `state_lost` in the same run. `fd5eef8` has no such command and marked none, so the changelog says which verdicts can't be trusted there.

**Test.** There is none, since only the text changed and the behaviour is that of the earlier releases.
