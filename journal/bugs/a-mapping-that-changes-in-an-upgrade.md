# A Kafka mapping that changed in the upgrade was no break

[Mappings and offsets](../mappings-and-offsets.md#what-else-went) supersedes this fix.

**Found by.** A tester of the operator's tools, who followed the changelog's steps.

**How it showed.** Two connectors of `4e200e32` read one topic in two groups. They were stopped 2 s apart, and merged in the group that was further on. The records between the two offsets never reached the other source's entity. Of the 20 keys with such records, all passed a `forbid` and falsely violated a `require`, unmarked.

**Cause.** That release noted no mapping with its offsets, and a cursor with none counted as unchanged.

**Fix.** The cluster sets `Edited` on a connector from before the upgrade when its announcement changes. A cursor with no mapping is then a break, like one with another mapping. A merger leaves the announcement as it is if the source already has the other's types, or is `followed` and announces none. In those cases the other connector is the sign, and its removal sets `Edited` too. The tester's script now gives `inconclusive` for just those 20 keys, and the right verdicts for all others.

**Options that we rejected.** The connector could compare its announcement with the stored one, but it overwrites that, so a crash or a second process would lose the sign. Taking every inherited cursor for a break would leave each plain upgrade unsure for `doubt-for`, 30 days by default.

**Cost.** A merger is a break even if both groups stood at one offset. So is an upgrade after the removal of a dead connector whose types the live one has, or after a change to `types` alone. The flag is stored only after `rove upgrade finalize`, which comes before the connectors in the steps.

**Still open: a change to `match`, `key` or `type` that leaves the types as they are.** The old release left only its announcement, an offset, the topic's shape and two times. Take two runs, in which the old connector has read one record that the brokers have since deleted.

1. The record is a `held` of the key P, which the old `match` left out. The new file has a wider `match`.
2. The record is one that no `match` takes. The old file already had the wider `match`, so nothing changes.

The cluster, the brokers and the new file are the same in both. P's `shipped` must be `inconclusive` in the first run, and `satisfied` in the second, which is a plain upgrade. While the brokers still have the record, the runs do differ, but only the monitors could show it, and they keep neither every key nor every event. We did not build such a comparison. The changelog says to make such a change only after the new connector has run, when it is an ordinary break.

**Tests.** `TestOnlyAnUpgradeThatChangesTheTypesIsABreak` and `TestAMergedConnectorSeemsEditedAndALoneOneDoesNot`. `TestAMatchThatIsWidenedInAnUpgradeIsABreak` is expected to fail.
