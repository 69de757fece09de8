# A resolved verdict expired under its reader

**Found by** a tester of incidents. Under `--retain 10s`, with a resolve each second, nearly every `rove verdicts --open --since 1h` ended with "the list may be partial" from the 30th second on.

**Cause.** A reader's hold adds to the time after a key's last event. A resolved verdict goes a retention after its resolution, when that margin may be long over, and an open one after `--retain-idle`. Neither time allowed for holds.

**Fix.** Both do.

**Test.** `TestAReaderThatIsBehindKeepsAResolvedVerdict` failed without the fix.
With a listing every 20 s on a busy machine, 4 of 6 failed before the fix and 1 of 18 after it. That one is not explained.
Listings that follow one another without a gap still use up the margin, as they do for any verdict.
