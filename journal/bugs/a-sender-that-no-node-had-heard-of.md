# A doubt settled without a sender that no node had heard of

**Found by** seed 74 of `TestRandomProgramsThatLoseTokensGetNoWrongVerdict`, once other changes had shifted its timing. A sweep of 800 seeds then failed four times, for two reasons.

**Wrong guess.** Four recent changes to the roll call, the monitor and the ticks were suspected. None had a part in it.

## The oracle asked for what no design can give

In seed 74 a process began while no node was up, emitted an event, passed on a lossy token and was killed. It never opened a stream. A later event of that key settled without it, as `violated`.
The nodes would have had the same inputs if that process had never run, and in that run the doubt must settle. The [promises](../../docs/concepts/promises.md) already leave this case out.
In seeds 100 and 118 such a process was cut off instead. Its event came after the doubt had settled and marked the key, as promised.

The oracle took every sender for known, which holds only while some node is up. It now allows a wrong total only if all of these hold:

- The verdict has settled, and the trigger's true past has an event whose sender first reached a node after the verdict, or never.
- That event died with its sender, or else the key is marked.
- No known sender lost an event of that past.

To let no doubt settle after any outage was weighed and rejected. It would cost verdicts at each restart, and a process can also be cut off from its start in a calm cluster.

**Test.** `TestASenderThatDiesDuringAnOutageIsMissed` has both sides of that line. It first required that doubt settles without the sender that had reached no node, and now marks that as an open bug.

## A lost disk ended the wait for its senders

Seed 686 still failed under that oracle, and was a bug. A sender had named itself at a node, which came back with an empty disk. The sender was cut off, and a doubt that was raised 2 s after the node's return settled without its event.

**Cause.** Such a node gave up all time until its return, but no later time. Its senders may still run, and with the disk in place each would have been awaited for the pending timeout.

**Fix.** It gives up the following pending timeout too (`watermark/roster.go`), as the others do for a node that stays down. Doubt that is raised in that time is `unsure`.
The heirs' copies of the names could not replace that, since they are up to half a second old and are only in memory.

**Test.** `TestNoDoubtSettlesPastACutOffSenderWhoseNodeHasLostItsDisk`.

**What the fix cost elsewhere.** `rove token` fails for as long, and at first said only that a sender was given up, even for a key that was unknown, expired or pending. `TestAnIncidentIsClosed` showed that. It now names the key's own cause first.
