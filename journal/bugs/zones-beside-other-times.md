# Zones beside the time were still ignored or misread

**Found by** a second tester of the files. An answer that was hours late satisfied `within: 1h` in a table of spans and in XES with a `timezone`, with `CET` and `EST` in a column `zone`, and with a column `timezone_offset_minutes`. An offset of -300 minutes was read as -3:00. Correct files with a column `Lagerplatz` or `Umsatz` were refused.

**Cause.** The fix of files-12 covered only tables of cases, and took every name that ends in tz for a zone.

**Fix.** One check serves both kinds of table and XES. It knows more names and values, and takes tz only as a word. An offset of three digits is refused. We first left out the groups of a clock log's pattern, since its user names each one. But who writes `(?<tz>…)` expects it to be read, so the check covers those too.

**Test.** `TestEveryTableAndXESAskAboutAZoneBesideTheTime`, `TestAClockLogAsksAboutAZoneBesideTheTime` and `TestAnOffsetInMinutesIsNotReadAsHours` failed without the fix. The tester's script now holds, and so does its control.
