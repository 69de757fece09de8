# Releases that mix

## The problem

Every upgrade needed SIGKILL on all nodes. The handshake demanded equal formats, a new leader raised the view's, and opening a disk raised that one's.
So a rollout that gave one node the new binary left a disk that neither binary would run on: the new one could not join, and the old one refused it.

## The design

A program has a range of formats, and the view holds the active one. The invariant is that nobody sends, stores or judges by anything newer. Only an operator raises it, and only to what every working node has.
The disk's mark follows the view, and is raised just before the core first sees that view. So until then the old binary opens the disk.

The handshake has no room for a range, since released programs read it. It sends the newest format, and from format 4 on a neighbouring number means that the ranges overlap.
Whether a node fits the active format is left to the control group, whose messages carry it. That keeps the transport from knowing views.

Format 4 itself can't mix with 3, since the round changes the messages on deadlines, filters and copies. For that step the node waits before its first write, until a peer of its own release
answers and no known address answers with another.

## Options that lost

- **Negotiate a format for each connection.** States and log entries pass through third nodes and onto disks, so a pair's agreement says nothing of who will read the bytes.
- **Raise the format by itself once all nodes have it.** The last restart of a rollout would then end the way back, just before anyone has watched the new release work.
- **Wait only while an old peer answers.** A node that is cut off, or whose seeds have all left, would then migrate beside a living old cluster.
- **Let the node run, and keep its writes in the old format.** Each migration would need a way back.

## What is proved so far

`TestAClusterRollsForwardAndBackUnderLoadUntilItIsFinalized` builds this code with the next number, and rolls five nodes forward, back and forward under a checked load, by SIGKILL and by planned restarts in turn.
Once its format is active, that build also changes every message to a shard, every entry of a log and every monitor's state, in ways that this one can't read. The changes are edits in an overlay, so the product holds no pretended format.
In one run on a crowded machine the slowest verdict took 474 ms. The test logs that time and does not bound it. A build that writes its messages too soon is noticed, and one that wrote its entries too soon stopped an old node.

Our first overlay hung the cluster after the finalize, since the lanes' router reads a message's shard a second time. A real change of that field would have to mind both places.

A node whose own view is behind can log an entry in the new format a moment before it raises its mark. By then the upgrade is final, and the old binary can't join.

## Golden bytes

We pin encodings by filling each message's fields from their names, and list those fields in the pinned line. So a later format's optional field stays zero and passes, while a mandatory or moved one fails. Recording the simulator's frames lost on paper, since any change of timing would change them.
Messages that are written inline, with no type of their own, are not pinned.

Judging is pinned by the states and verdicts of 14 rules on fixed histories. We added no number for the semantics to each version of the rules, since the active format already is one: a change that moves these lines must wait for it.
