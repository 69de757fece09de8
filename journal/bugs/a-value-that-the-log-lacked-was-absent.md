# A value that the log lacked was absent

**Found by** a tester of the connectors (sources-15).

**How it showed.** An update left a hold of 480 bytes as it was, in a row of over 2 kB. `!has(s.hold)` held, and 20 bad orders were `satisfied`.

**Cause.** A value that the log lacks had the same form as a column that does not exist. So had generated columns, most of `old`, and invalid text.

**Fix.** Each is now unknown. See ../unknown-values-in-rows.md.

**Cost.** One query for each description of a table. A mapping that tests `has(old.x)` to tell whether the log has the value now gets true, and a reject if it goes on to compute with it.

**Test.** `TestOnlyARuleThatHangsOnAValueWhichTheLogLacksIsInconclusive` and `TestWhatTheLogLacksIsUnknownAndNamesStayText`.
