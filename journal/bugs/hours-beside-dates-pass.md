# A column of hours beside bare dates let late answers pass

**Found by** a tester of the fixes for [placeholders' dates](placeholder-dates-pass.md) and for times in several columns.

**How it showed.** With `date` beside an `hour` of 9 and then 17, the answer satisfied `within: 1h`. So did late answers with `Jan 1 1900 9:00AM` beside a `date`, with PM beside `9.30` or written as `P`,
with an `offset` of `+02` and `-05`, and with bare dates in `timestamp` beside a `time` if the first row had neither.
The other way round, bare dates in `timestamp` were newly refused beside a telephone number of ten digits, or a `runtime` of `python:3.12`.

**Cause.** A finer time was known by a colon or by four digits, a placeholder's month only as a number, and an offset only with its minutes. An empty first time ended the search.
Any number that could be a Unix time, and any colon under a name with `time` in it, counted as a finer time.

**Fix.** Those files are refused, and the message names the column. Beside a column other than `date`, a number is a rival only if its name suggests a time. A colon must be part of a time of day.

**Cost.** A log with bare dates and a column of hours needs `--time date` to keep its midnights. To use the hours, it must write them as in `09:00`.

**Tests.** The new rows of `TestATimeInSeveralColumnsIsReadWholeOrRefused`, `TestATimeThatLacksItsRealDateOrClockIsRefused` and `TestEveryTableAndXESAskAboutAZoneBesideTheTime` failed without the fix, but for those of files that must still be read.

**A regression.** A tester of this fix saw that `9:5`, or a time with a small `t`, was no longer a rival beside `date`, so late answers passed in files that `160ee38` refused. Both count again.
Two rows of `TestATimeThatLacksItsRealDateOrClockIsRefused` failed before, and the program refuses both files now.

**Whole columns.** Three faults were left, which one cell could not settle. An `offset` of 120 and then 0 was ignored, since Kafka's offsets look the same. Full times in `date` were refused beside an `hour`. Bare dates passed beside Unix seconds in `created`, and so did times of `00:00:00` beside a `time`.
Now the values decide. A column `offset` holds zones if all its values could be offsets, and they differ but don't count up (`offsets.go`). An hour is a rival only in a log with no true time of day, and a Unix time under any name if it falls on the row's date (`rivals.go`).
`TestAPlainNumberCalledOffsetIsJudgedByItsWholeColumn` and new rows of `TestATimeInSeveralColumnsIsReadWholeOrRefused` failed without that. Of 91 small files that were run through the old and the new program, only these changed.
A few rows of Kafka's offsets under 15 that don't count up now need `--time-zone`.
A tester of the clients then showed that a finer time with no colon, such as `20260131T023000Z`, was no rival. Now any time that replay can read is one, and that tester's five files are refused.

A tester of that fix saw that hourly times in `date` were still refused beside their `hour` if they began at midnight, which `160ee38` read rightly. An hour of 0 now agrees with a time of 0:00, and such rows don't count among the first 1,000.
A row of `TestATimeInSeveralColumnsIsReadWholeOrRefused` failed without that. The same tester found that an `offset` of pages, such as 0, 100 and 200, needs `--time-zone`. That stays, since those are also the offsets of zones.

**Unknown names.** An hour under a name such as `stunde`, and PM under any unknown name, were still ignored. Now the first 10,000 rows decide (`unnamed_parts.go`). Numbers up to 24 are hours if within a case they never fall on one day, leap 12 times, fall overnight 3 times, take six values, and differ for three in four activities.
A first version asked that of only one activity, and a tester of it saw four ordinary logs refused, such as one with a fee that is 0 where it does not apply. That row of the test of ordinary columns failed before. The ratio [was a mistake too](rare-activities-hide-hours.md).
A column says AM or PM if it has both and nothing else, beside hours of 1 to 12. Such files need `--time`, also if the column is something else, such as a total that starts again each day.
`TestAColumnThatRunsLikeHoursIsRefusedUnderAnyName` and `TestAColumnOfAMAndPMIsRefusedUnderAnyName` failed without that, and `TestOtherSmallNumbersBesideBareDatesAreRead` guards eight ordinary columns. The program refuses one file of each kind, which it read before.

**Still open.** In a short log, or one whose cases never pass a night, hours are the same numbers as amounts, as `TestAnHourUnderAnUnknownNameIsNotIgnored` shows. A lone PM may be a role. A real date under an unknown name is missed too, as is a placeholder that is the day of the export (`TestTheDayOfAnExportIsNotTakenForTheDate`), and nothing was tried for those two.
Two rules with no guess were weighed, and not tried. Refusing every log of bare dates breaks logs that both releases read rightly. Giving a time its precision changes the events, so a log that is sent again gives conflicts, and it does not reach a `where` that compares times.
