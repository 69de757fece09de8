# A replay that failed or was killed passed as a clean log

**Found by** a tester of the files and commands (files-3, and a lead). `rove replay … | rove check -` exited 0 when a flag of replay was mistyped. So did a replay that was killed, and a CSV file with only a header.

**Cause.** A pipeline has the exit code of its last command. Replay wrote `replay failed` for its own errors, but the flags are parsed before that code runs, and a killed process writes nothing. To `rove check`, nothing was a log with no violation, and so was any number of whole lines.

**Fix.** `rove check` and `rove emit` refuse standard input that has no byte. Replay writes in pieces that a pipe takes whole, and ends none of them at a line's end but the last (`cli/unfinished.go`). So whenever it dies, its reader has nothing or a cut line. A log with no events is refused.

**What was weighed.** A closing line would have to be understood by every reader of events. Writing the first `{` at once would leave empty input legal, but covers neither a mistyped command nor a kill before it, and changes the documented output of a refusal.

**Cost.** A pipeline that may rightly be empty must add a blank line. An empty file that is named as an argument is still a clean log.

**Test.** `TestAReplayThatIsRefusedFailsItsReader` had five pipelines exit 0 without the fix. `TestAReplayThatIsKilledNeverPassesAsAWholeLog` gives `check` the output up to each write. The tester's script now holds, and so does its control.
