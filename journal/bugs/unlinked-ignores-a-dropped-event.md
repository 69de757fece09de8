# `unlinked` ignored a dropped event

**Found** by a tester of the operator's tools, on real nodes.

**How it showed.** A `cleared` with no link was dropped, with a notice. Its trigger was `violated`, where the event would have made it `unordered`.

**Cause.** Only a lost state counted as a lack of events. The oracle had the same gap.

**Fix.** Dropped and lapsed events count too, so the trigger is `missing_event` (`monitor/unlinked.go`).

**Cost.** A key with a dropped event gets no violation from a rule with `unlinked`, since a notice has no type.

**Tests.** `TestADroppedEventMayBeTheOneThatLacksALink` failed without the fix.
