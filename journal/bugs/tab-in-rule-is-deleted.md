# A tab in a rule was deleted

**Found by** a tester of the engine (engine-2, and a lead on comments). `not<TAB>freed` became the type `notfreed`, and violations passed.

**Cause.** The YAML library's lexer drops a tab inside a value without quotes. It also keeps a comment as text once a line of such a value has started with `-`.

**Fix.** A new file with either is refused, with its line. Reading the tab rightly was no option, since a version is stored as text and live monitors refer to the types as they were read. So `rules.Load` reads a stored version as before, and the node logs a warning with the line. Files of tests for `rove rules test` had the same mistake, and get the same check (`TestATabInAValueIsNotDeleted`).

Writing the tests showed a third mistake of the lexer. A good file that ended in a pattern of several lines, such as one whose last line is `-> paid`, was refused as bad YAML. The first guess, a stray empty token, was wrong: the value itself gets the position of the end of the file. A comment line is now added after the last blank one (`TestAFileMayEndInAPatternOfSeveralLines`, which failed before that).

**Cost.** A file with such a tab or comment that was taken must be corrected before it is put again.

**Test.** `TestAValueIsReadAsWrittenOrRefused` compares 20,000 random values with a second YAML library. Without the fix, `not <TAB>not` was read without its tab.

**Rerun.** The file is refused.
