# Some lost triggers still got a new deadline

**Found** by a tester of [the first fix](lost-trigger-gets-a-new-deadline.md). 50 of 50 late answers passed on marked keys if the source was `worker#1`, or if the holders' disks were lost twice.

**Cause.** Any source with a `#` was taken for a library's, which was spared. And the header's filter left out the triggers of an earlier loss.

**Fix.** The filter alone says what may be a repeat, and it keeps lost triggers for as long as the state expects them. Their deadline is not in the header, so such a filter lacks its top bit, and after a further loss its triggers are `overdue` at once.

**Not chosen.** Sparing only the libraries' exact form of source is unsound: `worker-1#1` has that form.

**Cost.** A library's new trigger can now be [taken for a repeat](new-triggers-overdue-after-a-lost-state.md) like any other, on a key that has lost its state with many instances open. After a second loss, a repeat is `overdue` even if its time had not run out.

**Test.** `TestALostTriggerGetsNoNewDeadlineWhateverItsSourceAndHoweverOftenItIsLost`.
