# A holder that came back was wiped

**Found** by a tester of the core (core-4). Among three nodes a holder returned with its whole disk just after its grace. The other holder then failed, and about 250 of 300 monitors got `state_lost`.

**Cause.** It had lost its seat, and was taken back as a spare, which has no tables. Its successor had only a part of the states.

**Fix.** It [keeps its seat](log-trimmed-during-a-copy.md) until the successor is whole, so it only catches up.

**Failed attempt.** We also kept a former keeper out while a holder was being copied to. In the simulator, two machines then published verdicts while three were up, so we took that back.

**Cost.** None beyond that fix's. One that returns after the copy is still wiped and copied to, so its shard has the older verdicts on two disks until then, as it had while the node was down.

**Tests.** `TestHolderThatReturnsDuringItsReplacementSavesTheShard`. Without the fix the ledger said that a node had cleared a state and left it on one disk. The script now loses 0 of 300.
