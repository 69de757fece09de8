# Ordinary YAML was respelled or refused

**Found by.** A tester who followed public reports and tried everyday files.

**How it showed.** A rule test read the type `0420` in octal, and passed with the wrong verdict. Rules and connectors refused the merge key, and `followed: True`.

**Cause.** The tests' decoder made text of a number's value. The other files' reader took `<<` for a field, and compared a boolean's spelling.

**Fix.** Every name in a test stays as it is written. All three kinds of file take merges, in which a mapping's own fields count first. A boolean may have capitals.

**Cost.** The last release can't read a merge, so a cluster refuses such rules until its upgrade is finalized.

**Test.** `TestAFileReadsAsItsPlainestSpellingDoes` (internal/tools/ruletest), `TestAMergeKeyAddsTheFieldsThatAMappingLacks` (internal/engine/rules) and `TestRulesWithAMergeKeyWaitUntilAllNodesCanReadThem` (internal/server/httpapi).
