# The advised way to upgrade a Kafka connector read the whole topic again

**Found** by a tester of upgrades (backups-6). The changelog has a connector of `5a0151f3` take over from one of `4e200e32`. It began at the first record, and 50 of 50 finished orders got `*` `expired`.

**Cause.** That connector reads the consumer group's offsets only if the nodes' answer has `inherited`. The field was removed when the newest connector stopped reading it.

**Fix.** The nodes send it again, for a topic whose connector is older than the cluster's cursors.

**Test.** `TestATopicWhoseConnectorIsOlderThanTheCursorsIsInherited`. In the tester's script, no order is read again.
