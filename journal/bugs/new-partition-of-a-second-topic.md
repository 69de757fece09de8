# A second topic's new partition went unread for five minutes

**Found by.** A tester of earlier leads.

**How it showed.** Two topics shared a group. One's new partition was not read, and the lag showed 0.

**Cause.** Only the group's leader hands out partitions, and it kept its count of the other topic for five minutes.

**Fix.** Each member refreshes its metadata every 2 s.

**Other ways.** Leaving and joining again passed the tester's script, but hung the test: the leader balanced by its old count.

**Cost.** One more request in that time.

**Test.** `TestEachTopicOfAGroupGetsItsNewPartitionRead`.
