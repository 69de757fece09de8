# `rove verdicts` exited with 0 on a partial list

**Found by.** A tester of the HTTP interface. A tester of the tools found the summary.

**How it showed.** With `--since` and a reader that paused, it printed 1,000 of 5,000 violations. With `--group-by`, it printed 10,000 of 12,000 groups.

**Cause.** The pages of a search neither hold verdicts nor tell of their expiry. The summary asked for the default number of groups, and only noted that there were more.

**Fix.** A search of several pages runs under a hold on the cursor before all verdicts, and checks that cursor at its end. A summary asks for all the groups that a node gives, and more than those is an error.

**Cost.** The first page is fetched twice, and two listings are opened. The check may fail for a verdict outside the filter, but only if the hold has run out.

**Other ways.** Reading a listing instead would lose the order, and read all verdicts for the sake of the last hour's.

**Test.** `TestVerdictsExitsWithZeroOnlyOnAWholeList` (internal/cli).
