# A quote inside a TSV value refused the file

**Found by** a tester of the files and commands (files-20). `27" screen` gave a parse error, and no flag helped.

**Cause.** Tabs were read with CSV's strict quoting.

**Fix.** A quote that opens no value is text. [The same reader](tsv-quote-swallows-rows.md) keeps a quote from swallowing rows.

**Test.** `TestQuotesInTabSeparatedValues` got parse errors for three such rows without the fix. The tester's script now holds, and so does its control.
