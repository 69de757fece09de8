# A full disk kept a node from exiting

**Found** by a tester of the operator's tools.

**How it showed.** A node that was started on a full disk said that it stopped, at `SIGUSR1` or `SIGTERM`, and then ran on for minutes. The systemd unit waits for ever, so a restart or a reboot would hang.

**Cause.** Closing the store waits for a checkpoint, which waits for room.

**Fix.** The last close gives up once a write waits for room, and the process ends as in a crash, which loses nothing that was synced. A node that starts again within its process still waits, since it needs the store's lock.

**Test.** `TestAFullDiskKeepsNoProcessFromExiting`, which hangs with the plain `Close`.
