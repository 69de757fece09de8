# A fast clock passed its own late answers

**Found by** a tester of the clients (clients-10).

**How it showed.** A service whose clock was 4 s ahead exported its triggers after 3 s, and its answers at once. Answers that were 2 s late by both clocks passed. So did ones that were 1 s late with a lead of 1.8 s.

**Cause.** The connector cut each time down to its arrival. That is safe for a trigger, but not for an answer whose trigger's lead a delay has hidden.

**Fix.** Only a monitor knows an event's role. So the connector passes on a span's or a mapped time that is up to a day ahead, and the monitor cuts it down where it opens an instance.

**Cost.** A timely answer from a fast clock can leave another clock's trigger `overdue`. [A later fix](a-fast-clock-lost-its-lead-from-within.md) spares triggers of the same clock, and keeps leads from an earlier release's nodes.

**Not chosen.** A lead that the connector learns for each service comes too late for the trigger that has hidden it.

**Test.** `TestAFastClockPassesNoLateAnswer` and `TestANodeHearsHowFarATimeIsAhead`.
