# A line of a quoted value lost the spaces after its leading quotes

**Found by** a tester of the clients and the rules, who compared 2,500 values that PyYAML had written with what rove read. Eleven differed, all in this way.

**How it showed.** In a value in single quotes, a line that began with `'' ''` was read as two quotes with nothing between. So `name.contains(' ')` became `name.contains('')`, and a violation passed. `160ee38` does the same.

**Cause.** The YAML lexer stays at "the start of a line" after an escaped quote, and takes the next spaces for indentation. Its code for double quotes does not have the mistake.

**Fix.** A new file with such a line is refused, with the place and a hint, like [a value with a tab](tab-in-rule-is-deleted.md). So is a file of tests. A stored file is read as before, and each node warns.
Reading it rightly was not chosen: a stored version does not say which release took it, and its monitors have been judged by the old reading.

**Cost.** A valid file is refused also where the lost space would not have mattered. Breaking the line elsewhere mends it.

**Tests.** `TestAQuotedValueIsReadAsWrittenOrRefused` compares random values with a second YAML library, and `TestStoredFilesLoadThoughNewOnesAreRefused` has a new row. Both failed without the fix.

**Rerun.** The tester's script now has its rules refused.
