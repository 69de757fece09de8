# Rules read hours from bare dates

**Found by.** A reader of this journal, and a tester who tried everyday files.

**How it showed.** Two steps on one date, eight hours apart, passed `timestamp(y.time) - timestamp(x.time) <= duration("1h")`. In a cluster, two uses on one date violated a window of an hour.

**Cause.** `attrs.time` has the day's start. Only `rove check` guarded that, and only for windows.

**Fix.** No rule that is finer than days reads a day's start as a timestamp. The compiler lists the attributes that a condition turns into timestamps, if it also has a duration that is not whole days, or takes hours, minutes or seconds from a time. `rove check` refuses an event whose date is among them. A monitor reads that attribute as the whole day, which is no timestamp, so what depends on it is `inconclusive`. That begins with format 5.

**Other ways.** Intervals in place of timestamps would be exact, and would still decide steps that are weeks apart. But every comparison, index and total would need them, and the manual's rule of 90 days would no longer count by the calendar.

**Cost.** A duration that comes from an attribute counts as finer than days. Rules share what a monitor keeps, so a rule of whole days loses that time too if a finer one reads it from the same event. Whole days still count by the calendar, as the manual says.

**Test.** `TestSubtractingTwoDatesPassesNoLateStep` (internal/cli) and `TestAClustersWindowTakesNoDateForItsMidnight`.
