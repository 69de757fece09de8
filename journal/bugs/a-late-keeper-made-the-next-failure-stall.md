# A late keeper made the next failure stall its shards

**Found** by reading the counters of [a collapse on 199 machines](../starved-holders.md), and then shown in the simulator.

**How it showed.** A keeper was 40 ms late for 3 s. When two other members then paused, events waited 846 ms. The wait should grow with the time that the keeper has been late.

**Cause.** A late member got only 32 KiB in a round trip, which is less than a busy home logs. No log is trimmed before every keeper has it, so the spare that was needed next had to be sent the whole backlog first.

**Fix.** A keeper may have in flight what it has taken in the last 150 ms (`replication/peers.go`). Its link's queue can now be that long.

**Wrong guess.** A keeper that stands still for half of each 100 ms did not show it. It counts as prompt again after three answers, and catches up in the other half.

**Test.** `TestALateKeeperKeepsUpSoThatTheNextFailureStallsNothing` fails without the fix.
