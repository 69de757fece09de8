# After a lost state, every new trigger was overdue at once

**Found** by a tester of [the fix for repeated triggers](lost-trigger-gets-a-new-deadline.md), before any release had it. After two of five disks were lost, a new source posted triggers with their answers. All 46 marked keys gave `overdue`, and would have for `--retain`.

**Cause.** The header said that instances had been open, but not whose. So every posted trigger was taken for a repeat.

**Fix.** While a monitor is open, its commits and its header have a Bloom filter of 63 bits with the ids of the triggers whose time is running. Only a trigger in that filter is held to the lost deadline. The verdict's message, which read as its opposite, is reworded.

**Not chosen.** A shorter time than `--retain` lets a later repeat pass. Undoing the first fix brings a silent pass back. An exact list has no bound, and a header must be small, since witnesses keep it.

**Cost.** 8 bytes in such a commit and about 10 in its header, from format 5 on, and a hash of up to 64 ids for each commit. By the filter's formula, a new trigger is still taken for a repeat 3 times in a million if one trigger was lost, 5% of the time if 10 were, and 60% if 30 were. It always is if over 64 instances were open, or if the key was last written before format 5.

**Tests.** `TestANewTriggerIsJudgedAfterItsKeysStateWasLost`, and `TestANewTriggerIsJudgedAfterManyInstancesWereLost`, which is expected to fail.
