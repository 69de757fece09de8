# A second close hid unanswered events

**Found** in the known issues, for Node.js. After a `close` had timed out, another resolved although no node had answered. Python's did the same.

**Cause.** A closed client skipped the wait, and then looked only at its drops. Events that stay in the ring's file are none.

**Fix.** A later `close` fails too while events are unanswered, as Java's does.

The tests are "every close tells of events that stay in the ring" and `test_every_close_tells_of_events_that_stay_in_the_ring`.
