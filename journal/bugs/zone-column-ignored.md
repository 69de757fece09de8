# A column of time zones was ignored

**Found by** a tester of the files and commands (files-12). With the columns date, time and timezone, an answer after 6.5 h satisfied `within: 1h`.

**Cause.** Nothing looked for such a column.

**Fix.** Times with no zone are refused beside a column that names another zone than UTC. It is not applied unasked, since it may be the customer's zone beside times in UTC. The last `--time` can name it, and `--time-zone` overrules it.

**Test.** `TestAZoneIsUsedOrAskedAbout` failed without the fix. The tester's script now holds, and so does its control.
