# After any 410, the forwarder left out the new violations of reused keys

**Found by** a tester of the operator's tools. One verdict had once expired unread. Later, twenty keys were forgotten, were used again, and broke the same `never` rule. None of those violations reached the receiver.

**Cause.** From its first 410 on, the forwarder dropped each verdict with the id and outcome of one of its last million. A reused key has the same ids, and the digests last for years.

**Fix.** A digest now has its verdict's time. The same time makes a repeat. A later one does so only if the first is from before the loss, and the two lie within the entity's retention, in which the cluster can't have forgotten the key. The forwarder asks for the retention only when it meets such a pair, and delivers if it gets no answer.
Ending the digests some time after the loss would not do, since a key that had been forgotten before a restore may be used right after it. The message is no help either, since a reused key may have the same sources.

**Cost.** An instance that is judged again more than a retention later is delivered twice. So are repeats of what an earlier release's forwarder delivered, whose digests have no time. If the retention is raised beyond the time between a key's two lives, and a loss falls between them, the second verdict is still taken for a repeat.

**Test.** `TestAReusedKeysVerdictIsNoRepeat` failed without it.
