# Each answer walked all of its key's open instances

**Found** by a tester of the fix for [a backlog that slowed a key for life](one-backlog-slowed-a-key-for-life.md), which caused it.

**How it showed.** A key had one backdated trigger, and 6,000 live ones under 20 rules. A post of 2,000 answers made other keys wait for over 5 s.

**Cause.** Whether an answer's arrival needs a check was asked of every instance for every answer, in the node's loop.

**Fix.** Only the latest time that has just run out can matter. One walk finds it, and each answer is then one comparison.

**Test.** `TestManyAnswersShareOneWalkOfTheOpenInstances`.
