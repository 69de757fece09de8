# A Kafka mapping that gained an `id` counted records twice

**Found by.** A tester of the connectors.

**How it showed.** A connector under 600 records a second was replaced by one whose item had `id`. `never: "refunded, refunded"` gave 20 false violations after SIGTERM, and 220 after SIGKILL. In an upgrade from `5a0151f3` beside an entity with no rules, all 1,250 refunds were violated.

**Cause.** The stored cursor trails what the cluster has taken. That was harmless while an identity came from the offset alone. In the upgrade, the entity's place was also lost, since its old name was sought by a digest that now covered `id`.

**Fix.** A cursor holds each entity's naming, which is just its `id` or `seq`. A reader with another naming keeps the former for all records before the log's end, so those come again as repeats, even after the offset is moved back. The old name's digest leaves `id` and `seq` out.

| option, weighed on paper | why it lost |
|---|---|
| Drop notices for the records in question | It loses the violations of a whole backlog. |
| Reading those under the whole former mapping | A backlog would keep a wrong `key` or `match` too, and `5a0151f3` stored no text. |
| A stored bound past which no reader sends | Reading would wait for the control group, and `5a0151f3` has none. |
| No former naming for an entity without rules | The old connector may still hold its refused events, and send them when the rules come. |

**Cost.** A corrected `id` does not reach a backlog. Where the former one fails, a record takes its offset, so it is not dropped. A connector that the group has expelled could still send a newer record under its own naming before it notices. We did not test that.

**Tests.** `TestARecordHasOneIdentityForEachEntity`, `TestARecordKeepsItsIdentityWhenTheMappingChanges` and `TestAnEntityKeepsItsPlaceThroughAnUpgradeThatAddsAnID`.
