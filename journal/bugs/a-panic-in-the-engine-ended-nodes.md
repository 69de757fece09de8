# A panic in the engine ended one node after another

**Found** in a review. A planted panic ended two of five nodes in 1.5 s, since the sender repeated its event at the next node.

**Cause.** Nothing told a monitor's panic from a broken invariant of the protocol, though a monitor changes nothing that other keys use.

**Fix.** `Monitor.Guard` turns it into an error, which is logged. A host folds again from the stored state, with a `limit` mark in the event's place. A home leaves a crowd's events to a host. A panic while a state is decoded, expired or adopted counts as the loss of that state.

**Cost.** If the mark panics too, the key takes no events. The short calls that only read a loaded monitor, and the marks that a home sets, have no guard.

**Tests.** `sim/engine_faults_test.go`, which damages compiled rules.
