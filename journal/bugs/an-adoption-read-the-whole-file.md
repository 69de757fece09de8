# An adoption read the whole file

**Found** by a tester of the rings. Four dead rings of 28 MiB, all delivered long before, killed a Java program with a heap of 96 MiB at each start. On a link of 5 Mbit/s, 100 small events in such a ring never arrived.

**Cause.** A pump read a dead neighbour's file into memory, free blocks too, and gave its line 30 s in all.

**Fix.** It sends the header and then only the blocks that are not free, and reads each when the socket has taken the last. It stores each progress in the file, and gives up only after 30 s with no movement. [The design](../adoption-by-pumps.md) has the other options.

The tests are `TestAnAdoptionSendsNoBlockThatIsFree` and `TestAnAdoptionLeavesItsProgressInTheFile`.
