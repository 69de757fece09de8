# A partition's old row was made up

**Found by** a tester of the PostgreSQL source.

**How it showed.** A partitioned table had `REPLICA IDENTITY FULL` and was published under its root. The manual's `old.status != new.status` then never held. No update gave an event or a reject, and a healthy order was `violated`.
On a plain table the same advice failed for each insert, so that every key was `inconclusive`.

**Cause.** `ALTER TABLE` does not pass the identity on to partitions. The server describes the root as full, but logs what the partition's identity asks for: no old row, or one with nulls. The connector took a missing old row to mean that no column of the identity had changed.

**Fix.** The server describes a row's partition just after its root, so the connector knows which columns some partition leaves out. Such a column is absent from `old` unless it has a value, and the reject names the remedy. The catalog would have told only the present identity, and not the one at the row.
The manual has the whole expression, and says that a row which moves to another partition comes as an insert. That had counted a payment twice, and the log does not tell it from a real insert.

**Test.** `TestAPartitionWithNoFullIdentityGivesNoFalseOldValues`.
