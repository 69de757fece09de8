# A clock log's Unix time stayed a number

**Found by** a tester of the files and commands (files-22). A group `time` with milliseconds was a number in `attrs.time`, so `timestamp(…)` was unknown.

**Cause.** The test for a number came before the test for the time.

**Fix.** They have changed places.

**Test.** `TestAttributesHaveTheirDeclaredTypes` got the number without the fix. The tester's script now holds, and so does its control.
