# A busy key's pending timeout had no bound in an overload

**Found** by a tester of deadlines. While another node was flooded, keys with a real gap that got an unrelated event every 2 s were still pending after 25 s, under a timeout of 1 s.

**Cause.** The ten timeouts that an overload allows counted from the key's last event.

**Fix.** Each waiting event keeps how much it has been given, in about 8 bytes. That needs format 5.

**Test.** `TestTheExtensionsOfAWaitHaveABoundOnABusyKey`.
