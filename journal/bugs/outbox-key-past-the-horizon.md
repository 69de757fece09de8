# An outbox key past the last horizon was not judged again

It has since been [fixed](../outbox-upgrade-in-one-statement.md#a-key-past-the-horizon), in the way that is named below.

**Found by** a tester of the clients. `160ee38` has it too.

**How it showed.** A key that transactions write was idle until the cluster had forgotten it, which takes 31 to 60 days by default. Its next events gave only `missing_event`, and a double delivery got no verdict.

**Cause.** The key goes on with its next number, so each new event follows the forgotten ones.

**Attempts.** Two prototypes ran on PostgreSQL, a relay and three nodes, with retentions of 12 s. Each gave the tester's case its right verdicts, and each broke another.

1. An idle key goes on under a new generation with `resumes`, as in the client libraries. But that follows whatever the monitor has of the old source, also events that the database has lost.
   After a restore had taken a relayed `paid`, a release was `satisfied`, where it is `violated` today. A silent pass is worse than the mark.
   Leaving `resumes` out after each restart would miss most keys that were idle for so long, and the sources of `160ee38` have no generation to resume.
2. Silent events stand in for the earlier numbers. That names exactly the right events, but a monitor that is still kept takes them for conflicts, and is marked.
   Neither SQL nor a relay can tell whether it is kept, since other writers may have kept it alive.

**What is left to try.** The second way, with a kind of event that a monitor takes only if it lacks that identity. It needs a change to the monitors and the stream, a way to spare nodes of
earlier releases, and proof that the real events were acknowledged. It was not built.

**Way out.** Deleting the key's row of `rove.keys` before its next event gave the right verdicts.

**Test.** `TestAnOutboxKeyPastTheLastHorizonCountsAsNew` is expected to fail.
