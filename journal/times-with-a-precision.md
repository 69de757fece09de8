# A date stands for its day

## The problem

`rove replay` read a date as its midnight. If the hour stood in another column, eight hours became none, and a late answer passed. Each fix had added a guess:
a list of names, then statistics on whether a column "runs like the hour" (12 leaps within a day, 3 falls overnight), then exceptions for fees and counters. Hours written as 9.75,
or in too few cases, still passed. So did a time to which an export had added its own date.

## Options

- **More guesses.** No test on values can tell an hour from a small amount in a log of two rows.
- **Always ask when a log has only dates.** It is sound, but refuses the public log of traffic fines and every other plain daily log, and the answer `--time date` would bring the silent pass back.
- **Count whole days if `within` is whole days.** It keeps the fines' count of late answers, but 9:00 on Monday and 17:00 on Tuesday pass `within: 24h`.
- **Give the time its precision.** Chosen. A date is an interval, and an answer counts only if the latest moment of its day is within the time from the earliest of the trigger's.
  The invariant holds whatever other columns there are, and `TestNoLateAnswerPassesOnAPartOfItsTime` checks it over seven layouts.

The price is that an answer exactly N days later no longer passes `within` N days. A note says so, and one more day in the rule gives the old count exactly.

The interval is written as ISO 8601 does, `…T00:00:00Z/P1D`. In a monitor it is its last nanosecond, which needs no new record. A real time with that nanosecond is moved back by one.

## What is still asked

Rules can also read `attrs.time`, which has no precision. So the plain questions stay: another column that looks like a time, or is called `hour`, beside dates.
The export's date has an exact test in place of a list of placeholders. A date that is the same throughout each case can't change any duration within it.
So the question is asked if another column's date changes within a case and the time's own never does. A due date does not trigger it.
AM or PM in any column is asked about unless some hour shows a clock of 24 hours. That asks needlessly about a column of roles beside a log of one morning.

The first version dropped the question about `hour` altogether, as needless. That let `timestamp(a.time) - timestamp(b.time)` pass on logs that had been refused before, so it came back.

## Spans that link to each other

A subscriber's span and its acknowledgement's link both ways. Each link made an edge between starts, which gave a circle and marked the key. One of the two links must have been added on the way.
In one process the clock says which. Otherwise only the ends follow, and an event is doubted only if an event of its own key lies behind the other span's start.
Passing on a set of doubted keys was wrong: the subscriber's end inherited a doubt about its own start. Points now inherit the doubtful starts themselves, and drop those that they follow anyway.
