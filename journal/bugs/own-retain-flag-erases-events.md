# One node's own `--retain` erased its raw events

**Found by** a tester of the core and one of the operator's tools (core-12, operator-12). A node that was restarted with `--retain 2s`, in a cluster that kept 24 h, deleted all 50 of its raw events.

**Cause.** The trace log was opened with the node's flag, and expired files at once. It followed the cluster's retention only a second later. Leaving the flag out did the same to a cluster that keeps more than a day.

**Fix.** The log removes nothing for its age until it is told a retention, and the node tells it only the cluster's.

**Left as it is.** Such a node still tells senders its own, shorter time as `retain_ms`. The flag may come into force while they are connected, and a sender that gives up early marks its key, so that is the safe side.

**Test.** `TestNothingExpiresBeforeTheRetentionIsSet` found no event after a restart without the fix. Both testers' scripts now find 50 of 50.
