# A drainer misdated the events of another time namespace

**Found** by a tester of the clients. It is fixed for a drainer that has the ring's file.

With its monotonic clock 30 s behind, a program's timely answers were `overdue`. At 4,000 s, all its events were dropped as too old.

**Cause.** A drainer took an equal boot id to mean an equal clock.

| option | outcome |
|---|---|
| Use the clock in the writer's polls. | Not built. A dead writer sends none. |
| Add the namespace's inode to `boot`. | Not built. A dead writer's events would have no age, and inodes are used again. |
| Add the namespace's offsets to `boot`. | Kept. The drainer knows the exact difference, for a dead writer too. |

A pump that adopts a dead neighbour's file still dates it by its own clock, which is wrong if their offsets differ.

The test is `TestADrainerDatesTheEventsOfAnotherTimeNamespace`, in each language.
