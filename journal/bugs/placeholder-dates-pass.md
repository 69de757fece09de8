# A time with a placeholder's date let late answers pass

**Found by** a tester of the clients, with files in the forms that Access, R, pandas and JavaScript write.

**How it showed.** With `date` beside a `time` such as `1899-12-31T10:05:00Z`, an answer that came a week late satisfied `within: 1h`. So did late answers with bare dates in `timestamp` beside a `time`, and with the ticks of .NET.

**Cause.** A time that had any date stood by itself. A finer time was looked for only beside a column named `date`. Ticks read as nanoseconds in 1990.

**Fix.** All three are refused, and the message names the flag that settles it. The placeholders are the last two days of 1899, and the first day of the years 1, 1900, 1904, 1970 and 2000.

**Cost.** A log that really is from such a day and has other dates needs `--time`. One in nanoseconds from 1990 needs `--time-format`.

**Test.** The six refusals of `TestATimeThatLacksItsRealDateOrClockIsRefused` failed without the fix. In the tester's script all six files are now refused, and its control holds.
