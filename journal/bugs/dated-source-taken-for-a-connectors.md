# `rove check` took a source with a date for a connector's

**Found by.** A tester of compatibility.

**How it showed.** It refused a file with the source `depot.20270109/4711#1`, and asked for a mapping.

**Cause.** A date is eight hexadecimal digits, as a topic's id is.

**Fix.** Digits that spell a date from 1990 to 2099 are no id. The manual names the form.

**Cost.** One topic in 100,000 gets no reminder of its mapping. A program's source with any other eight such digits in that form is still refused, since [its lines can be exactly a connector's](../what-connectors-cannot-tell.md). `--own-sources` settles that.

**Test.** `TestASourceWithADateIsNoConnectors` (internal/cli).
