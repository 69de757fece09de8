# Before an upgrade was finalized, every open verdict was listed as resolved

**Found by** a tester of incidents. With two nodes of `5a0151f3` among four, `rove verdicts --resolved --since 1h` listed all 300 open verdicts, and `--group-by` counted them.

**Cause.** The filter has this as a spare bit of its outcomes, which a home of that release ignores.

**Fix.** Nothing can be resolved before format 6, so until then such a search or summary asks for no outcome.

**Test.** `TestNothingIsResolvedBeforeTheUpgradeIsOver` failed without the fix.
