# An hour of restores

**Question.** Does a tester who wrote none of it find a loss, a silent pass or a wrong verdict in an hour of backups, restores, recoveries and returning disks under load?

**Answer.** The hour itself, at `4ac51421`, showed none, only a false alarm. But twelve further minutes showed one acknowledged event that was not stored, and that bug then repeated at `4ac51421`. Both are fixed. No hour has been run on the fixed code.

## Method

Each episode founded three to seven real nodes with 16 to 256 shards and `--pending-timeout 8s`, ran random operations for one to three minutes, and ended with a listing and up to 6,000 lookups. Up to four episodes ran at once on four cores. Operations and checks were added during the first half hour, so early episodes had fewer.

Keys were random partial orders of 3 to 400 events, under `require`, `forbid`, `never` and `expect` rules. Posts were delayed, retried and repeated, at about 300 to 900 events a second. Three readers followed cursors, and at least one stayed away for up to 40 s at a time.
Half of the episodes also had three Go clients, a third had a node with `--no-shards` that nobody stopped, and some had `rove forward`.

The checker shares no code with rove. It works out each verdict from the events, and knows which acknowledged events a loss may have taken. All others must be in their monitors, even on marked keys. An unmarked key must be exact.
It also checks ids and their texts, cursors, the confirming of rules, resolutions and salvaged disks. It found all 13 errors that we planted in a record.

## Counts

Load ran for 62.5 minutes of the clock, or 150 minutes summed over 68 episodes. That includes the outages. Three of those episodes ended early through mistakes of the harness, and had no final check. Two more are left out, since other nodes had got onto their ports.

| what | count |
|---|---|
| acknowledged events, and those that no loss was allowed to take | 4,176,241 and 1,494,063 |
| keys, and distinct texts of verdicts | 549,170 and 4,713,971 |
| backups under crashes, cuts and changes of members: whole, and killed or failed | 94 and 26 |
| `rove restore`, to 3 to 6 nodes, in parts, killed, or with power cuts in the founding | 67 |
| copies put back: marked, declared later, and proved by a cursor | 23, 5 and 9 |
| losses of several machines that ended with a new identity, and with the same | 54 and 36 |
| recoveries that were interrupted, had a rival, or whose cut healed | 68 |
| recoveries on a lone node, which all failed and changed nothing | 22 |
| recoveries behind a cut or before most voters returned, and trial restores beside the live cluster | 11 and 7 |
| machines that returned to the same identity with their own, an old or an empty disk | 109 |
| salvaged disks, answers of 410, and forwarded verdicts | 204, 428 and 509,120 |

Most keys ended marked, as they must after so many losses. Only 22,720 of those looked up were unmarked, so the hour says less about the time after `--stop-marking`.

These separate runs held too:

- 400,000 keys were restored in two parts. The marking was stopped, a disk lost and the power cut during the walk. Every key got its mark and knew its event.
- Keys of 30,000 events, or with megabytes of values, went through five restores each in two runs. All 15,840 verdicts were exact.
- Expired keys, drop filters, and a cluster that `5a0151f3` had founded outlived a restore.
- 56 damaged or mixed backups were refused. Eight with a wrong `shards` in the manifest were taken, which is harmless, since a restore reads that number from the view.

## Finds

| find | promise | how often |
|---|---|---|
| [Living processes vanished](bugs/living-processes-vanish-after-a-recovery.md) while the rules awaited confirmation. That is one way to get the earlier lead of a sender that vanished although it lived. | A cause for every doubt | 14 episodes |
| [A repeat was acknowledged from memory](bugs/a-repeat-was-acknowledged-from-memory-after-a-recovery.md) after a recovery, and not stored. Its key was marked. | Two machines | once in 130,949 events on later commits, and 8 to 10 of 1,920 when aimed at |
| The manual said that an id never turns from `overdue` to `satisfied`. But a restore brings back a true pass that a recovery had lost in between. The sentence now says so. | One verdict | once |

**Wrong guesses.** Killing most nodes for 25 s, or wiping one, made no process vanish. Our first two scripts for the repeat found nothing: one post must take over a second, and the epochs on both sides must match, which only a sweep of many pairs achieved.
The one random case had no slow post. It fits the same cause, since a lone node keeps a refused event and remembers its result, but we did not prove that.

Late answers passed in the lost history's place while a restore was undeclared, and across outages of the whole cluster. Both are allowed. A shard that is given up loses its share of a drop filter, which only the marking covers.

## Leads with no time

- `missing_event` never came before `--pending-timeout`, so that earlier lead stays untraced.
- Kills drop no unsynced writes, so real power cuts are untested. So are full disks, leaps of clocks, zones, TLS and changed cluster keys.
- Connectors' places, outboxes, doubt that settles, several rule sets and puts for existing keys were not taken through a restore.
- A backup has no roster of senders. A process that dies with its ring just before a restore may therefore get no verdict of its own.
