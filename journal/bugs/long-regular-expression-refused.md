# A regular expression that listed 3,000 postcodes was refused

**Found by** a second tester of the engine, by reading the new limits. Both releases took such an expression of 18 kB. After the upgrade a live key that had it in an attribute got `rule_error`, and a file that had it could not be put.

**Cause.** The limit of 16 KiB stood in for what makes an expression dear to read: classes such as `\pL`, and ranges that match in either case. Plain words cost little.

**Fix.** Those are limited to 4,000, and the text may be as long as an event (`rules/matches.go`). The limit of 100,000 steps stays.

**Cost.** An expression with over 4,000 such classes is now refused even if it is shorter than 16 KiB. Under `(?i)` each `-` counts as a range. Stored files load as before.

**Test.** `TestARegularExpressionMayListWhatAnEventHolds` lists 9,000 postcodes. Without the fix its file was refused.

**Rerun.** Both triggers are `satisfied`, across an upgrade from `fd5eef8`, and the file gets 200.
