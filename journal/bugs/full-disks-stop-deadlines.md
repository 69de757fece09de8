# Full disks stopped deadlines, which expiry waits for

**Found** by a tester who checked recorded runs against the promises. While a sender repeated a body of 3,000 new keys at full disks, no timeout fired, so nothing expired and room never came. And a key with an open question got no verdict at all until there was room.

**Cause.** Past 256 keys a watermark names whole shards, and only expiry ignored that on a full disk. A note's answer travels as an event, and was refused like one.

**Fix.** On a shard that lacks room, holds that name no key last for 15 s. A host commits answers to such a shard, ahead of the events that wait for room.

**Cost.** If disks refuse over 256 keys for longer than that, a timely answer among them can be `overdue`.

**Tests.** `TestManyKeysThatFullDisksRefuseHoldNoDeadlineForGood` and `TestAQuestionEndsOnFullDisks`.

An attempt to remove that cost was [built and undone](many-refused-keys-lose-their-holds.md).
