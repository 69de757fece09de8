# A date and time packed into 16 digits was read as Unix microseconds

**Found by** a tester of the clients and connectors.

**How it showed.** `rove replay` read `2026013102300000`, which has hundredths of a second as COBOL writes them, as a time in 2034. Nine hours shrank to nine seconds, so a late answer passed `within: 1h`.

**Cause.** Only numbers of exactly ten digits were checked for also being a date.

**Fix.** The check looks at how a number begins, whatever its length or fraction. It also knows dates of the 1990s, and those with a day of the year. Such a file is refused, and the message names `--time-format`.

**Cost.** A few in a hundred real Unix times from 2033 on need `--time-format`, as those in seconds already did.

**Test.** Six rows of `TestAZoneIsUsedOrAskedAbout` failed without the fix. The tester's script now holds.
