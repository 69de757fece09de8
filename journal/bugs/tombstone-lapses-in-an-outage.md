# A tombstone lapsed while its shard was out of service

**Found** by the tester who checked a record of requests. A forbidden second event of 20 expired keys was refused during an outage of 22 s. Its retry began a new monitor with no mark.

**Cause.** Tombstones ended by cluster time, without the grace that monitors get after an outage. So did the marking of new keys after a reset.

**Fix.** A home judges and deletes tombstones by the time that this grace allows.
Hosts and homes must agree on the marking, so it goes by a time in the view. A home reports that time once it would end the marking.

**A side effect, also fixed.** During a grace, a tombstone that is past its time counts until it is deleted. Deleting went by the cluster's `--retain-idle`, so a failover could have marked
the keys of a brief entity days too late. It now goes by the shortest among the entities.

**Cost.** Tombstones and the marking last up to 24 s of service longer after an outage or a change of home. With a brief entity, tombstones are looked through more often. A shard has one more field in format 3.

**Tests.** `TestATombstoneWaitsForTheSendersThatAnOutageRefused` and `TestTheMarkingOfNewKeysWaitsForTheSendersThatAnOutageRefused` failed before, and `TestAnOutageBringsNoLapsedTombstoneBack` failed with the old pace of deleting.
On real nodes all 20 keys now get `expired`.
