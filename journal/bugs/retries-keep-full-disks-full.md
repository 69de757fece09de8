# Senders that retried kept full disks full

**Problem.** Three disks of 100 MiB were filled with 71,500 keys under a retention of 45 s. With no sender, expiry made room after 18 s. While one sender retried 2,000 new keys, the cluster still refused all events when the run ended, 94 s later.

**Cause.** A monitor does not expire while an event waits for its key or its shard. Past 256 keys a watermark names only shards. So expiry waited for the events, and they waited for expiry. The test of expiry on full disks had retried one key.

**Fix.** A shard that lacks room heeds only the keys that are named. Room came back after 19 s. The price is that a key whose retention ends meanwhile, and whose event is in such a backlog, gets `*` `expired`.

Timeouts in those shards still wait for the backlog. To fire them would make timely answers `overdue`, and they stand in nobody's way. The manual had said that they go on.
