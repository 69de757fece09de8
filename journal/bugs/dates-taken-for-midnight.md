# Sorting and windows took a bare date for midnight

**Found by.** A tester of the edges, and one who tried everyday files.

**How it showed.** `--sort` put a shipment with only a date before that day's payment. A window of an hour was violated by three uses on one date.

**Cause.** Only `within` knew that a date is a whole day.

**Fix.** For the order, a day or a minute equals any time within it. So the file's order decides, and a shuffled file is refused. `rove check` refuses a window that reads a day's midnight, unless it is whole days, which count by the calendar.

**Cost.** A cluster makes no such check of what `replay --send` gives it. A rule that subtracts two dates was [guarded later](rules-read-hours-from-dates.md).

**Other ways.** Giving rules the date as text that `timestamp` refuses would close both. But it would break the manual's own rule for a daily log, since CEL can't tell days from hours.

**Test.** `TestADayOrAMinuteIsNotSortedAsItsStart` (internal/tools/replay) and `TestAWindowTakesNoDateForItsMidnight` (internal/cli).
