# Two sources on one topic raced

**Found by.** A tester of the connectors.

**How it showed.** With no fault, 80 to 140 of 200 paid orders were violated. Either source could also answer for a record.

**Cause.** Each was exempt from the other's types, but only kept its own events in order.

**Fix.** A file and the cluster both refuse a second source. Two that an earlier release let in go on, unless they announce one entity under `log`.

**Cost.** Two mappings of a topic must be merged, and a new group needs the old connector removed.

**Test.** `TestATopicHasOneSourceWhoseTypesStay`.
