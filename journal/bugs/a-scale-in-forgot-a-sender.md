# A node that left with both heirs forgot a lost sender

**Found by** a tester of the fix [a sender is never forgotten](../a-sender-is-never-forgotten.md).

**How it showed.** Three nodes with no shards got SIGTERM within 40 ms, just after a program was lost with an event. A later trigger was `violated`, and the program never got its `*`.

**Cause.** A node stopped once its names had been at some heir, which might have left since. New heirs got the roster up to 500 ms later, and gave their receipt before it was synced.

**Fix.** New heirs get the roster at once, and a receipt means that it is on the disk. A node stops only with the receipt of a present heir for a roster that it sent while stopping.
From then on it gives no receipts itself. So of two nodes that leave, the later one either passes the other's senders on, or is not counted on.

**Cost.** A planned stop of a node that has had senders takes a round trip and a sync more, and still 2 s more at most. A crash within a round trip of both heirs' leaving can still lose the names.

**Test.** `TestRandomPlansForgetNoSenderAndReviveNone`.
