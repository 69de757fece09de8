# After a drop, a question went to the wrong waiter

**Found** by a tester of the core, on real nodes with no fault. At `4e200e32` the sender's retries ended all three nodes.

**How it showed.** A trigger with an unanswered reference followed a dropped event, and its own follower had arrived first. If that one had a question too, the engine panicked, and the acknowledged trigger was thrown away. Otherwise the trigger never became ready.

**Cause.** Storing a waiter ended by closing all that a drop dooms, and each of those becomes the monitor's current event in turn. The question was opened after that, for the current event.

**Fix.** Drops spread only once all else about an event is stored. The other two callers of `spreadDrops` already call it last.

**Test.** `TestAQuestionStaysWithItsEventBehindADrop` shuffles a notice and four followers, of which a random half ask.
