# A retracted pass has no annotations

**Found by** a tester of the promises, in 2 of 2 recoveries. **Open.**

**How it shows.** A pass that `rove recover` turns into `state_lost` has no annotations, record or services, so its alert has no runbook.

**Cause.** A host leaves those out of a `satisfied` verdict. `replica.Retracted` rewrites the stored verdict, and has neither the rules nor the trigger.

**Options.** These were weighed on paper. To store them with every pass would enlarge the commonest verdict for the sake of a few in a disaster. Readers could add the annotations from the rules, if the recovery has kept that version, but the record is gone.

**Test.** `TestARetractedPassHasItsRulesAnnotations`.
