# A second start hid a break

**Found by** a tester of the connectors (sources-3).

**How it showed.** After a break, any update of an open invoice gave `opened` again and made its key whole. 20 healthy orders were `violated`.

**Cause.** Any event of a type in `starts` was taken for its key's beginning.

**Fix.** A monitor takes a sure gate for an unsure one if it has had a record of that log, which covers Kafka too. It knows nothing from before a first start, so an update also counts only if its old row is known to give the key no event, and a delete never does. A second insert, or a second Kafka record, with a start's type for a key that the cluster has never seen still passes for a start, since it looks just like one.

**Cost.** After a break, keys that begin by an update need `REPLICA IDENTITY FULL` to be sure.

**Test.** `TestAnUpdateOfAnOldRowStartsNoKey` and `TestASecondStartOfAKnownKeyHidesNoBreak`.
