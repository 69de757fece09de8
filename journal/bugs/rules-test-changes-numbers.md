# `rove rules test` changed numbers

**Found by** a tester of the files and commands (files-8). A test passed as satisfied where `rove check` said violated: a long decimal was rounded, `1e3` became text, and `010` became 8.

**Cause.** The attributes were encoded from YAML's decoded values, and not from the text as written.

**Fix.** This was already mended in work that had not landed: `ruletest/attr.go` reads a number from its text, as a node does.

**That was not all.** A tester of the engine found that `01234` still became 668, that `+0.1…` and `.1…` were rounded, and that the name `1.10` became `1.1`. The first fix had kept only JSON's spellings, and left the others to the YAML library.
Those are now refused with their line, except for integers such as `0x10` that name their base. `TestAnAttributeThatYAMLWouldChangeIsRefused` failed without that, and the second tester's script holds.

**Test.** `attr_test.go` in that package came with the fix, and was not run without it here. The tester's script now holds, and so does its control.
