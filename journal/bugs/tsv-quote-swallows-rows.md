# A quote in a TSV file swallowed rows

**Found by** a tester of the files and commands (files-11). A value that began with `"` took in all rows down to one that ended with an inch mark, and a double payment passed.

**Cause.** Tabs were read with CSV's quoting, which most programs that write them don't use. Spreadsheets do, so it can't simply be turned off.

**Fix.** `tabbedRows` reads a line with quoting only if that gives a row. An open quote takes in the next line only if the two are not both whole rows. A value that would then hold tabs below its first line is refused with its line.

**Not used.** The standard reader's `LazyQuotes` takes the inch mark, but makes `"Big" screen` swallow the rest of the file. With commas, quoting is the standard, and is unchanged.

**Test.** `TestQuotesInTabSeparatedValues` got one event for three rows without the fix. The tester's script now holds, and so does its control.
