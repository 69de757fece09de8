# Removing nodes, and forecasting disks

**Problem.** `rove status` is the gate for restarts, but it failed for an hour after a short-lived node died. A holder that was scaled away kept its seats for five minutes and its vote for an hour, and nobody could say that it was gone.
A reboot under systemd copied all of a node's shards away and back. Nothing said when a disk would fill. The options were weighed on paper.

## Which dead nodes are a problem

We began to delete the counting of replacements, so that a node would be a problem only while it had a seat or a vote. [An earlier fix](bugs/replaced-machine-stays-a-problem.md) had tried just that, and a rolling restart then went on past a node that had not come back.
So a lasting node stays a problem until it is replaced or removed, and a short-lived one never is.

## Removal is one flag in the view

A removed node that runs leaves as after SIGTERM. For one that is down, the flag only ends two waits: the grace for its seats and that for its vote. Both would have ended anyway, so removal reaches no state that time alone does not, and needs no new argument for safety.

| option | why it lost |
|---|---|
| Forget the node at once | Deadlines wait a few seconds for a silent node's refused events, and cursors know its disk for an hour. |
| Bar its name | A StatefulSet that grows again uses the same names. |
| Exit with 0 | The unit restarts a node after any exit, so the node would join again. It exits with 3. |

## Reboots

`KillSignal=SIGUSR1` is the simplest, but a machine that is shut down for good would then leave its shards short of a copy for five minutes. The unit instead looks for a reboot among systemd's jobs. If that fails, the node hands over as before.
We tested the command against an imitation of `systemctl`, and not under a real systemd.

## Where a disk levels off

Two sizes a minute apart say little, since merges and erasures make a saw's teeth. So each node fits a line by least squares, with weights that fade over a day.

We wanted one figure for the level. It depends on the share of keys that never end, which stay 30 times as long, and on when the load began. The cluster's age is wrong for the second whenever the load came later, and nothing knows the first.
A range needs neither. Its low end is the growth times the shortest retention, and its high end today's size plus the growth times the longest. It is wide on the first day, and holds in a model with 0, 10 and 100% of such keys. No real cluster has run for long enough to check it.

## The formula behind the manual's sizes

Each of N nodes with shards stores about this many bytes, where R is `--retain` and I is `--retain-idle`, in days. If entities [set their own](../docs/reference/rules.md#retention), add up the first two lines for each entity:

```
(keys a day × 1.5 R + keys that have not ended) × (2 S + 3 H + 3 V) / N    monitors and verdicts
+ keys a day × 1.2 I × 3 × 12 / N                                          tombstones
+ events of live and kept keys that have over 256 × 3 × 17 / N             digests
+ past sources of keys that have over 10,000 events × 3 × 100 / N          rows
+ 175 MiB + --trace-size                                                   WAL, hot files and trace log
```

S is the size of a monitor's state, H that of its name plus about 30, and V that of its verdicts, at about 50 bytes each plus the name and the message.
Compression makes the first line smaller, by about 60% for the parcels of `rove load`. `rove_store_bytes` and `rove_trace_bytes` give the real sizes.
