# A sweep that was left half done delayed timeouts

**Found** by a tester who checked a record of clients' requests. With `--retain 80s` and 600,000 monitors, a home restarted and got its shard back. When it was killed a minute later, timeouts of 75 s came late by a sweep.

**Cause.** A home keeps timers only for deadlines within two periods of its sweep. The backup had led during the restart, and its sweep had passed those deadlines while they were further off.
When it led again, it went on with that sweep, however old. A sweep that takes longer than its period would miss deadlines in the same way.

**Fix** (`shard/timers.go`). Timers reach two hours ahead whatever the retention, as they did with the default one. A new home starts afresh if its unfinished sweep was due over half an hour ago.

**Cost.** With a retention of under four hours, a home keeps as many timers in memory as with the default.

**Test.** `TestASweepThatWasLeftHalfDoneDelaysNoTimeout` failed without the fix, with a short retention and with a long timeout.
On real nodes the tester's script now holds.
