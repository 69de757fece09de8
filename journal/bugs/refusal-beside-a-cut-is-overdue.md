# Among distant nodes, a cut link made timely answers overdue

**Found by** a tester of the roll call. `160ee38` has it too.

**How it showed.** Three nodes were 100 ms apart. Answers for 60 keys reached one just before their deadlines, as a link was cut. They got 503 and were sent again at once, and 110 of 720 were `overdue`.

**Cause.** There were two. The wait for a key that the roll call had named ended just as its host gave the event up, before the report of that could arrive.
And a host named only 16 refused keys, so the others came back as new arrivals.

**Fix.** The wait for a named key counts from the call that was answered. A host names up to 1,024 keys that it refuses in a stall.

**Failed attempts.** Naming more keys alone left 147 of 720 overdue. Naming them in an overload too made a simulated flood a third slower, so a host whose queue is backed up does not.
The tester's longer wait for every node would have let a silent one hold all timeouts back for 7.5 s, and a late timeout lets late answers pass.

**Cost.** A key's timeout can wait 7 s for a node that named it and then fell silent.

**Tests.** `TestADeadlineWaitsForADistantNodesReportOfARefusal` and `TestADeadlineWaitsForEachOfManyRefusedKeys` failed without the fix.

**Rerun.** None of 720 was overdue. A build that differed only in naming more keys had 21 of 720, all after one cut whose detour took 3.4 s.

**Open.** That case is `TestADeadlineWaitsForANodeThatIsUpAndUnheardForSeconds`. It and `TestADeadlineWaitsForEachOfThousandsOfRefusedKeys` are expected to fail.
