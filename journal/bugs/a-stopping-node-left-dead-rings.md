# A stopping node left the rings of programs that had ended

**Found** by a tester of the clients, who scaled a machine away in good order. It is fixed.

A program exited with code 0, and so did its `--no-shards` node, within 0.5 s of SIGTERM. With a holder paused for 1.5 s, only 360 to 4,342 of 5,001 events were judged.

**Cause.** A program with a local line does not wait at its exit. `rove agent` waited for such rings before it stopped, but a node did not.

**Fix.** A node waits as the agent does, at SIGUSR1 too, since a reboot empties a tmpfs. It waits before the handover, and again after it, which can take minutes.
It passes over rings that it would never deliver, such as those with a wrong token, since any user could otherwise delay each stop by 20 s.

The test is `TestAStoppingNodeDeliversTheRingsOfProgramsThatHaveEnded`.
