# Rules read hours from bare dates

**Found by.** A reader of this journal, and a tester who tried everyday files.

**How it showed.** Two steps on one date, eight hours apart, passed `timestamp(y.time) - timestamp(x.time) <= duration("1h")`. In a cluster, two uses on one date violated a window of an hour.

**Cause.** `attrs.time` has the day's start. Only `rove check` guarded that, and only for windows.

**Fix.** One invariant on values, in `rove check` and in a cluster alike: a comparison decides only if its answer is the same at all hours of its dates, or if both sides are whole days, which the calendar counts.
- A monitor keeps the day's start with its `T` spelled `\u0054`. That is the same string to every rule, index and earlier release, so it needs no new format (`rules/dates.go`).
- `timestamp()` makes a value with bounds of such a string. Arithmetic, conversions and totals carry the bounds, and whether the value is still whole days (`rules/vague.go`). A `window` goes by the same rule.
- The hour of summer time between two dates is left out. It used to make 90 days more than `2160h`.

The analysis of a rule's text is gone, and `rove check` refuses no date.

**Failed attempts.** The first versions guessed from a rule's text whether it measures hours.
- A monitor rewrote such a date as its whole day, which is no timestamp. But rules share what a monitor keeps, so even a shadow rule of hours changed what the others read. `s.time == p.time` became surely false, which gave false passes and false violations on 20 of 20 keys. That was undone.
- Any multiple of 24 in a condition excused its hours, so `getHours() <= (y.urgent ? 4 : 48)` passed, while `getSeconds() <= 30 * 24 * 3600` was refused. Each comparison was then weighed alone, in its own unit, with its constants worked out.
- A second tester found that this version passed rules which the first had refused, such as `getHours() <= x.hours`, `getHours() * 60 <= 90`, `getSeconds() <= 7200 / 2` and `getHours() in [0, 1]`. No list of spellings could be complete.

**Wrong guesses.** We had thought that every index would need bounds. Indexes already leave out values that are not plain. We had also thought that bounds would end the manual's rule of 90 days, which the exception for whole days keeps.
That exception at first passed `getHours() in [0, 1]`, since 0 hours are whole days. So equality of hours, minutes or seconds is not left to the calendar.

**Cost.** A verdict that needs the hours is `rule_error`, where `rove check` gave one refusal for the file. On a key with a cut, a `sum` of values that come from bare dates alone, with no trigger in it, is unknown.

**What it does not cover.** A limit that falls exactly on the day's start is taken for a date, since logs write due dates so. A date that is compared as text stays text. Events that `4e200e32` took in or judges have no mark.

**Test.** `TestADateDecidesOnlyByWholeDaysOrForAllItsHours` compares 3,000 random expressions with real hours. `TestAClustersWindowTakesNoDateForItsMidnight` and `TestALimitFromAnAttributeTakesNoDateForItsMidnight` failed before. `TestSubtractingTwoDatesPassesNoLateStep` has the testers' cases, and `TestARuleOfHoursChangesNoOtherRulesDates` guards the other rules.
