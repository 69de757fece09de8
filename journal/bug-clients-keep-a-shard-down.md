# Hundreds of clients can keep a shard down

Recorded by the project, as the likely cause of acknowledgements that stalled for 20 s on 400 machines (R21, and perhaps R42). [Crowds of waiting hosts](crowds-of-waiting-hosts.md) has the mechanism. **This is still open.**

**What we tried.** A host now parks the keys of a stalled shard, and sends it [only probes](bug-stalled-keys-hide-the-rest-of-a-body.md). That does not help here, since each of the 400 hosts has only a key or two. We ran 400 clients after a stall of 1 s in the simulator, with three seeds. With one shared key they took 6, 11 and 16 s, with or without the change. With a key each, one seed had not recovered after 20 s before the change, and two after it. The others took 2 to 2.5 s.

The leader is declared down although it is only behind, and all hosts then turn to the next one. We did not get to telling those two apart.

**Test.** `TestHundredsOfClientsLetAShardRecover` is expected to fail.
