# A crowded key's new writer repeated lost requests too seldom

**Found** in [the review of the shard](../review-of-the-shard.md). Among 400 nodes that lost a tenth of their frames, a new writer waited up to 5 s.

**Cause.** A host spaces out its repeats to a shard that has served it nothing for 2.5 s. That was also true of a shard that it had not asked for anything, so its first repeats were 0.75 s apart and not 0.4.

**Fix** (`host/reminders.go`). The silence counts from the start of the operation's wait at the earliest, as it already did for stalls. Nothing changes among up to 32 nodes.

**Cost.** [A shard that is really late](../crowds-of-waiting-hosts.md) gets more repeats in the first 2.5 s of each wait. These are its times to recover among 400 simulated hosts, over three or four seeds.

| clients, stall, keys | before | after |
|---|---|---|
| 200, 2 s, one | 0.1 to 0.9 s | 0.1 to 1.1 s |
| 400, 1 s, one | 1.9 to 2.5 s | 2.2 to 2.7 s |
| 400, 4 s, one | 0 to 1.3 s | 0 to 0.8 s |
| 200, 2 s, one each | 0 to 0.3 s | 0 to 0.1 s |
| 400, 1 s, one each | 1.8 to 2.2 s | 2.1 to 3.1 s |

**Test.** `TestANewWriterOfACrowdedKeySoonRepeatsLostRequests` fails without the fix. It was not run on 400 real nodes.
