# Closing an incident

**Problem.** A tester ran a shop as a new user would, and lost the messages of 20 orders. Sending 15 of them again gave 15 false violations, since they had no token, and all 20 stayed `overdue`.
No verdict could be marked as dealt with, so a list of bad verdicts only grew, and then expired after a day whether or not anybody had seen it.

**Invariants.** Each has a random test.

| invariant | test | planted bugs that were found |
|---|---|---|
| A verdict has the last resolution that was confirmed, or one of a later call that has failed. The rest of it never changes. | `TestRandomFaultsLoseNoResolutionAndSpoilNoRepair`, with storms, backups and restores | none tried; a script finds a resolve that ignores revisions |
| An event with a key's token follows all that any sender had of that key, unless one has been given up. | the same, and `TestAnEventAfterTheFrontierHasTheWholePast` | no wait for the roll call: 6 of 12 seeds |
| An overdue instance is `late` if and only if a judge with no clock would satisfy it. A cut may leave it open. | `TestAnOverdueInstanceIsLateIfItWouldHaveBeenSatisfied` | an answer need not follow its trigger: the second seed |
| After the retention, exactly the keys with an open verdict are left. | the first test, and every random run that outlives its retention | open verdicts expire: all 8 seeds that got that far |

The first test ran on 1,000 seeds. One failed, in its restore: four empty seeds founded a cluster before the only node with the backup had started.

## Where a resolution is stored

These were weighed on paper.

| option | finding |
|---|---|
| In the control group | A flood has millions, and a view goes to every node. |
| As entries of the stream of verdicts | A forwarder would get them with its cursor. But each listing would have to join two streams, and each count, cursor and expiry would have to know of them. |
| A row for each open verdict, by id | Every member would write once more for each such verdict, on the path of events, and old stores would need a pass. |
| A row for each resolution | Each reader needs a lookup for each verdict, and expiry, salvage and the handover after a recovery each need new code. |
| **In the row of the verdict's batch** | Chosen. One kind of entry rewrites that row. Feeds, searches, lookups, copies, backups and expiry got it with no change. |

An id is a hash, and names no shard. So a call first reads the verdicts that are not satisfied, through an ordinary feed, until it has found all its ids. That also lets one unknown id refuse the whole call.
Sending the ids to every shard instead would be 160 MB for 10,000 of them.

A message may be repeated, and a late copy must not undo a later note. Times can't order two calls at different nodes, so a resolution has a revision, and a call that finds a higher one tries again, [while its caller waits](bugs/abandoned-resolve-overwrites.md).
`late` has revision 0, and thus never replaces what a person wrote. The same rule merges the resolutions of a disk that returns after a recovery.

## Late answers

Only the monitor knows that an event follows a trigger and passes the `where`, and it keeps no answers. So it remembers its overdue instances, by name, which spares cuts and new rules from renumbering them.
A commit has no field for this. The monitor sets its deadline to "at once", and the home takes the list when it runs it. That costs one more entry for each late answer, and survives any crash.

A key with nothing overdue takes 7,948 instructions for each event where it took 7,931 (`BenchmarkHop` under cachegrind, the difference of 220,000 and 20,000 events, twice each).

## Tokens

`rove token` wants a time heard, just as a doubt does ([roll call](roll-call.md)), and then asks the home for the key's frontier. With over 32 sources, that leaves out those which add no fact.
A cut may have retired a source that nothing follows. The token then says so, and the repair is unsure rather than wrong.

A call during which a sender is given up fails, and says that the next will go on without it. One seed in the first 500 showed what that means: the event of a sender at a removed node was not in the repair's past.

## Alerts

The forwarder asks every 10 s which verdicts are resolved, in the time that its firing alerts span. That needs no cursor, and makes up for an outage that is shorter than the retention. An alert ends in the forwarder's file first, so no restart raises it again.
Under `--retain 10s` a resolved verdict could expire between two such questions, so it is kept for 30 s at least.
A forwarder that was down for 45 s left such an alert firing. Ending every alert whose verdict is gone would also end those that nobody has resolved, after a restore or a short `--retain-idle`, so that stays a limit.

## What went wrong

- **An answer between a deadline and its timeout.** The home first resolved it in a second run. The pacing of floods took that for a key with too many verdicts, and let such keys go one at a time, so 76 of 3,000 real timeouts were late. The verdict is now born resolved.
- **Long keys.** A chain of verdicts could have no gap, so one open verdict would have kept a month of satisfied ones behind it. Shedding now links the chain past what it deletes.
- **Large batches.** At 64 ids an errand, the 20,000 verdicts of one key took 313 rewrites of megabytes, and the simulator 23 s. An errand now counts batches, which took 1.4 s.
- **A second decoder.** The reader of the stream had its own for a verdict's JSON, and dropped the resolution. Every test read JSON, so only a look at a terminal showed it.
- **Old scripts.** About twenty use violations to see what has expired. They now run with open verdicts expiring as before, and the random runs do not.

## Figures

`bench/incident.sh`, on three idle nodes on a quiet machine of 32 cores. Each cell is the median of three runs in seconds, and then the slowest.

| command | 10 open of 100 | 10,000 of a million | a million of a million |
|---|---|---|---|
| `rove verdicts --open` | 0.04, 0.05 | 0.46, 0.50 | 2.5, 2.6 |
| the newest 100 of those | 0.04, 0.05 | 0.11, 0.12 | 0.28, 0.32 |
| their count by rule | 0.04, 0.08 | 0.38, 0.39 | 0.19, 0.23 |
| `rove token` | 0.49, 0.50 | 0.41, 0.61 | 0.42, 0.46 |
| `rove resolve` of the last one listed | 0.04, 0.04 | 0.46, 0.51 | 0.81, 1.07 |
| of the first 10,000 listed, or fewer | 0.05, 0.06 | 0.53, 0.58 | 0.37, 0.44 |
| of all, with another note | 0.05, 0.06 | 0.66, 0.68 | 28.1, 28.5 |
| `--open` once all are resolved | 0.04, 0.06 | 0.45, 0.45 | 1.7, 1.7 |

A token waits for a round of the roll call, whatever the size. The slowest case is a million ids, which are ten calls that each read the verdicts again, and keep only 2,048 writes under way.
I left that, since larger calls would need a good part of a node's memory. None of this was timed beside live traffic, where feeds are paced.

## Not done

- A sweep reads each key that only an open verdict keeps. With 200,000 of them that took 12 to 22 µs a key over three nodes, once, on a busy machine. By default there is one sweep an hour.
- To resolve a late answer, the home reads its key's verdicts back to the overdue one, in one go. On a key with thousands in between, that holds up the loop. With 1,200 batches in between, on a busy machine, the slowest of 250 answers took 51 ms.
- A disk that returns after a recovery brings back no key that is past `--retain`, even with an open verdict.
- An answer that comes while doubt holds its `overdue` verdict back leaves that open.
- Nothing records who resolved a verdict, since tokens have no names. The node logs the caller's address.

`bench/incident.sh` is no longer in the tree. Commit `528fe4b7` has it.
