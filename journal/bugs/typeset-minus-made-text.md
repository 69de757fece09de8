# A typeset minus made a number text

**Found by.** A run of each kind of file in the forms that editors and spreadsheets save.

**How it showed.** `−3,75` in a CSV file stayed text, with a note. No kind of file was misread silently.

**Cause.** Only the hyphen counted as a sign, but Swedish and Finnish settings write U+2212.

**Fix.** Both do.

**Cost.** A log with such a cell gives other events than an earlier release sent. Amounts in brackets or with a sign behind stay text, with the note, since they can be codes.

**Test.** `TestATypesetMinusMakesANumber` (internal/cli).
