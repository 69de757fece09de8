# Two rare activities switched the search for hours off

**Found by** a tester of the connectors. It came from [our fix for logs with a fee](hours-beside-dates-pass.md). `160ee38` passes such a log too.

**How it showed.** In 2,000 cases with a date and a column `stunde`, every answer was hours late. Two more rows, of activities that occur once, made `rove replay` pass them all.
So did two nightly jobs at fixed hours, and hours that were written as 093000, 9h30 or 9.30.

**Cause.** A column counted as hours only if three in four activities varied in it, and only if it held whole numbers up to 24.

**Fix.** One activity that varies is enough again, so more activities can't hide it. A fee is told apart by its leaps, which all start from 0. Minutes and seconds may follow the hour.
The tester proposed to count only activities that are always 0 against the ratio, but jobs at midnight would still have hidden the hours.

**Cost.** A column of other numbers that leap within a day, never fall on it and start again overnight needs `--time`. We prefer that refusal to a silent pass.

**Test.** All six rows of `TestHoursAreFoundBesideOtherActivitiesAndWithTheirMinutes` failed without the fix. The tester's logs are now refused.

**A mistake in the fix.** A tester of it saw cases that open at hour 0 pass. Leaps from 0 now count if three in four activities vary, so every log that was refused before still is. The row "opened at midnight" failed without that.
Hours written as 9.0, 9.75 or 9h are still ignored, as is 930 in a log with times just after midnight. Each further form refuses more columns of amounts, so we stopped there.
