# One set's file lost the entity's fields

**Found by.** A tester of the archive.

**How it showed.** A team checked an archive under its own unchanged file. Another set gave the entity its `starts`, so 20 `no_start` became 10 `satisfied` and 10 `violated`.

**Cause.** `--rules` replaced all sets.

**Fix.** An entity to which the file gives no fields keeps those in force, with a note that names their set (`engine/rules/fields.go`). A file does not say which set it is, so it stands for each set with which it shares a rule's name. That lets the fields' owner try leaving them out.

**Other ways.** A warning leaves the verdicts wrong. A flag that names the set would be right only when it is given.

**Test.** `TestOneSetsFileKeepsTheFieldsThatAnotherGives` (internal/cli).
