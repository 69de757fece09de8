# Very long timeouts overflowed

**Found by** a tester of the engine (engine-16, engine-17 and engine-18). With a timeout or a retention near 2562047h, as one writes for "never", monitors were given up as `state_lost` at once, a restore marked no key, and expired keys got second verdicts.

**Cause.** Each adds the duration to a cluster time, and the sum became negative. There are such sums in state recovery, in the marking after a restore, in tombstones and in the host.

**Fix.** Saturating every sum would leave the next new one to overflow. So a duration is cut to 100 years where it enters: in the node's flags and in an entity's retention. A rule's `within` already went through a saturating sum.
That missed one way in. A view that either release stored can hold the long value, and an entity's stays there until the rules are put again. So the leader now bounds both in each view that it drafts, which includes the first after an upgrade. A tester of the operator's tools found the same hole on real nodes, on the code from before that.

**Not mended.** A tombstone that an old release wrote with an overflowed end was pruned by that release, so nothing is left of it.

**Tests.** `TestTimeoutsThatAReleaseStoredAreBounded` failed without the leader's bound, and package `node` tests the flags. The three scripts hold.
