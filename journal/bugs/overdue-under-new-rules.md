# Large new rules caused a false `overdue`

**Found by.** A tester of the engine, as a lead. A reviewer of the fixes for stalls found its cause, and then a second one.

**How it showed.** Three nodes shared one core, and were given a file of 790 kB that names 100,000 types. Answers that reached a node 1 s into a `within` of 3 s were acknowledged 2 to 4 s later, and up to 10 of 42 were `overdue`. That was in three runs of five.
Where the file added the entity, and one node compiled it more slowly than the others, 12 of 20 were `overdue`.

**Causes.** A home holds a deadline back only for events that a host has reported, and in both cases the events had yet to reach the host.

1. Each post that met the new rules listed all their unseen types before it was submitted. Twenty posts did so at once, and again whenever a type was first seen.
2. An event whose entity a node has not compiled waits for that, or is told to try again.

**Fix.** The list is now one flag for each type, and a type is looked up at its first event. While events wait for a compilation, their node tells every home since when.

**Wrong guesses.** We first suspected plain starvation, and then the reports of operations that lack their rules. The garbage collector's trace showed the work after the compilation.

**Cost.** Each event's type is looked up once more, also after all have been seen. While events wait for a compilation for over 60 ms, all later timeouts wait too, until 2 s after it.

**What stays.** New keys wait for the compilation, which took 3.5 s of processor time for this file.

**Tests.** `TestTheFirstEventsUnderNewRulesDoNoWorkForEachType` and `TestADeadlineWaitsForEventsWhoseEntityANodeStillCompiles` each failed without its fix.

**Rerun.** The first case gave no `overdue` in eight runs, and no answer waited over 0.7 s. In the second all 20 were satisfied.
