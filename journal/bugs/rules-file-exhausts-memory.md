# A short rules file could fill every node's memory

**Found by** a tester of the engine (engine-20 and engine-21). 40 regular expressions with counted repeats, or 6,000 `*` terms with 2,000 types, took a node past 1 GB.

**Cause.** Only the text of a file had a limit. The same held for aliases, and for plans, which grow with the square of a pattern's terms.

**Fix.** A new file has an allowance of 256 MiB for its compiled form, and each part is counted before it is made (`rules/allowance.go`). The error names the line and the cause. Equal regular expressions are compiled once. Stored versions have no limit, so that an upgrade stops no rule.

The second test showed that 200 rules of 64 terms took minutes to compile, since what a rule reads of a term was worked out again for each pair of terms. The test took 473 s, and now takes 1.5 s. Finding each decimal literal also went through the whole expression, which took 5 s for 20,000 of them.

**Cost.** Files past the allowance are refused, and at most 1,000 mistakes are listed.

**Test.** `TestFilesThatWouldFillTheMemoryAreRefused` has five kinds of file. Without the fix it was still compiling when it was ended after 50 s. `TestThePromisedRulesAreTaken` guards the other side.

**Rerun.** The nodes reached 61 MB and 64 MB.
