# Rules read hours from bare dates

**Found by.** A reader of this journal, and a tester who tried everyday files.

**How it showed.** Two steps on one date, eight hours apart, passed `timestamp(y.time) - timestamp(x.time) <= duration("1h")`. In a cluster, two uses on one date violated a window of an hour.

**Cause.** `attrs.time` has the day's start. Only `rove check` guarded that, and only for windows.

**Fix.** The compiler lists the attributes from which a condition takes a time of day, or which it compares as times with a constant that is not whole days. `rove check` refuses an event whose date is among them.

**Failed attempts.** A tester broke two parts of the first version.
- A monitor rewrote such a date as its whole day, which is no timestamp. But rules share what a monitor keeps, so even a shadow rule of hours changed what the others read. `s.time == p.time` became surely false, which gave false passes and false violations on 20 of 20 keys. That was undone, so a cluster judges dates as `4e200e32` does. A sound fix needs a value that is unknown to one rule alone.
- Any multiple of 24 in a condition excused its hours, so `getHours() <= (y.urgent ? 4 : 48)` passed, while `getSeconds() <= 30 * 24 * 3600` was refused. Each comparison is now weighed alone, in its own unit, with its constants worked out. A duration from an attribute was refused too, though it may be whole days, and no longer is.

**Other ways.** Intervals in place of timestamps would be exact, and would still decide steps that are weeks apart. But every comparison, index and total would need them, and the manual's rule of 90 days would no longer count by the calendar.

**Cost.** `rove check` refuses a rule of hours on a daily log even if the steps are weeks apart. Two cases are open: a cluster, and a limit whose hours come from an attribute, such as `timestamp(x.due)`, or from more than plain arithmetic.

**Test.** `TestSubtractingTwoDatesPassesNoLateStep` (internal/cli) and `TestARuleOfHoursChangesNoOtherRulesDates`. `TestAClustersWindowTakesNoDateForItsMidnight` and `TestALimitFromAnAttributeTakesNoDateForItsMidnight` are expected to fail.
