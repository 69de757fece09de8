# A survivor set deadlines by its own clock before it started again

**Found** by a tester who checked a record of clients' requests. One node was cut off while the others were down for 40 s. When the cut healed it acknowledged events until the leader made it start again, and their timeouts of 3 s came after 45 s.

**Cause.** A host puts deadlines in a monitor by its own time, and the home took them unchecked. The new process could also be admitted before it had taken the cluster's time, and then started a third time.

**Fix.** A commit with a deadline carries its host's time, and a home does not take one that is over 2 s ahead. A node that hears an earlier time from a later term holds its work until the round trip has settled it, and a starting one does not ask to be admitted meanwhile.

**Failed attempt.** Holding the work back was tried alone first. Commits got through before the first message of the control group had arrived.

**Cost.** Such a commit is about five bytes longer.

**Test.** `TestASurvivorSetsNoTimeoutByItsOwnClock` had triggers that were still pending after their timeout, for each of five survivors.
