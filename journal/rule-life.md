# Withdrawals, labels, versions in use and retention

A bad rule could not be taken back, since a monitor keeps the version that it was born under. Either holder may lead a
shard at any time with an older view, so none of what follows may live only in a home's memory.

## A withdrawal is a version of the rules

Once the command returns, no verdict of the rule may be published. New versions already had such a guarantee for births:
a fence through every shard, and a watermark that a later leader inherits. So a withdrawal adds a version with the same
text, and notes in the view that the rule is stopped through that version. A leader whose view is below its watermark
keeps commits with verdicts back, and fires no deadline, until the view arrives. The price is that it also waits after an ordinary new version, since it can't know which kind it lacks.

| Option | Why not |
|---|---|
| Cut the rule out of the newest text | YAML with anchors and comments can't be edited safely, and old versions need a note anyway. |
| A second watermark for withdrawals | It would be one more field in the replication messages, for the same effect. |
| Only filter verdicts at the home | A slow rule would still run, could still give `*`, and an open instance would keep its monitor for all of `within`. |
| Only tell the monitors | A host's view may be old, and a commit may be on its way. |

So both are done. Turning off the home's filter, the wait for the view, or the sweep's look at idle monitors each fails a test in `rule_life_test.go`.
The first test of the wait passed without it: the old home had taken the lead back. It now checks who leads, and with which view.

`BenchmarkHop`, in nine alternating runs on a busy machine, had a median of 1,192 ns before and 1,196 after.

## Labels are stored in the verdict

Looking them up by the verdict's version would save their bytes, but every reader's node would have to compile old
versions while it streams. Stored labels read the same for ever, and cost a rule without labels nothing: a spare bit of the outcome's byte says that they follow.

## Versions in use are counted when asked

A running count would need the old header at every apply, or a change in each entry, and a first count of upgraded stores. The index of unfinished
monitors is already on every member, so the home walks it when `rove rules` asks, within the budget of the reviews. It has its own HTTP call, since the page polls the status.
Its time on millions of live monitors has not been measured.

## Retention is in the view

The node that takes the rules passes each entity's times to the control group. Reading them from the compiled rules would have made expiry wait for a
compiler, and would have forgotten an entity that left the file. Sweeps follow the shortest retention, but the reach of timers does not: sweeps of a large
cluster may not keep a short pace, and deadlines would then fire late. A client learns the retention only in a stream's greeting, so a node ends the streams that were told a longer one.

## Replayed triggers wait for the pending timeout

A late match can't end an instance at once, since an earlier one may be on its way. Shortening the deadline only then would leave instances with no match
open for all of `within`. Marking each key's last event would be exact, but needs a new field in events and a new record in states. So a replayed trigger
waits as for any missing event. That is wrong if the answer takes longer to send, so `rove replay` writes a long log key by key. A sender of its own replayed events must do likewise.
