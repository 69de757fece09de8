# A holder that had come back lost its monitors to a short second outage

**Found** by a tester of the core. One holder was restarting. The other was away for 21 s of the 30, served for 7 s, and was away for 5 s more. All its monitors got `state_lost`.

**Cause.** The witness kept the first outage's deadline until a holder had led for 10 s, so that one that crashes at each start could not put the marks off for ever. It did not look at whether the holder had served.

**Fix.** The deadline goes as soon as the witness applies a state that the holder has committed, or the holder has led for a second.

**Cost.** A holder that crashes again and again, and commits hops in between, puts the marks off for as long as it does. The usual cause, a damaged table, now [stops its start](corrupt-block-passes-the-start.md).

**Test.** `TestHolderThatCameBackGetsAWholeTimeoutAgain` got `state_lost` in both of its cases without the fix. The tester's script now loses none of 84.
