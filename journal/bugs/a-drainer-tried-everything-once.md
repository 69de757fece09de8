# A drainer tried everything once

**Found** by a tester of the rings. Each of these lost events with no mark: a node with `--spool /run/rove`, a cleaner that removed an agent's directory, 1,030 dead rings with an old token, and 700 dead rings at a start with 536 descriptors.

**Cause.** A directory was made and watched once, and a ring was opened once, for the first place that listed it. A refused ring kept its seat and its descriptor.

**Fix.** Each second the drainer provides and watches its directories. Every file has a candidate that tries again each second, for any place that means it, and holds no descriptor meanwhile. An idle drainer now wakes once a second for that.

**Test.** `TestEveryEventIsDeliveredOnceTheFaultsStop`, `TestRingsThatWaitHoldNoDescriptorAndKeepDoubtsFromSettling` and `TestARingIsDrainedIfAnyOfItsPlacesMeansIt`.
