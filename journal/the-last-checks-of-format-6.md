# The last checks of format 6

A checker who wrote none of the code ran these on `66dd9a01`, on one 32-core machine that other checks were using too.

| check | result |
|---|---|
| The 402 scripts of earlier bugs, once each, on four cores | 376 held. None of the other 26 shows a regression in a verdict, or a loss. |
| `TestRandomFaults`, new seeds | 14,000 of the planned 30,000 had run when this was written, from 9200000, and none failed. Another 10,000, from 9100000, passed on `b0c57454`, before the last fixes to the clock and the trace log. |
| An upgrade from each of the five releases | CI's stage `upgrades` passed for all five on `b0c57454`. This entry has no run of that stage on `66dd9a01`. |
| The README, in a fresh clone | The demo kept all 14 of its promises, with 2,785 verdicts. Its p99.99 of `Emit` was 3.4 ms on two cores, which misses the limit of 1 ms. The first rule gave `violated` and its explanation. `.ci/quick` passed in 5 min 12 s on two cores, with 28 of its 57 results from the test cache. With an empty build cache it passed in 5 min 13 s on four cores of a busy machine. |

## The scripts that did not hold

Each script had its own `/dev/shm`, so that none drained another's rings.

### Known issues and limits

| script | result | what it is |
|---|---|---|
| compat-2 | 999 of 11,000 verdicts differ from those of `bb9736ec`. | Known: `TestOneLongLogAfterAnotherIsJudgedWhole`. |
| compat-3 | One of three timely answers did not count. | Known: `TestAStoredLastNanosecondIsNoWholeDay`. |
| teams-10 | 27 of 100 ended keys got `state_lost`. | Known: `TestATrialsOpenInstanceGetsNoEndedKeyAMark`. |
| teams-12 | The counters add up to 113,135 for 113,060 verdicts. | Known: `TestAHomeThatWasPausedCountsNoVerdictTwice`. |
| leads-17 | Events were refused for 30 s. | A [stated limit](../docs/concepts/promises.md#several-failures): a restart just after another voter has fallen silent. |
| compat-1 | Some triggers got no verdict. | It uses the library of `bb9736ec`, which nodes now refuse. `TestAnOldLibraryIsRefusedByName` checks the refusal, and the script's own case has no successor. |

### Scripts that a deliberate change has outdated

An adapted copy of each ran once on `66dd9a01`, on two cores, and held. The copies are not in the repository.

| script | result | what has changed | the copy |
|---|---|---|---|
| time-10, time-11, time-12, history-4 | Timely answers that were refused are `overdue`. | A try states its age, and these state none. | It sends `Rove-Age`. None of 488 refused answers is `overdue`. |
| aged-1, connectors-16, third-6 | Nothing expired. | An open verdict stays for `--retain-idle`. | It shortens that too. |
| engine-18 | Nothing expired. | The same. | Its first verdicts are `satisfied`, since it needs the longest `--retain-idle`. |
| third-8 | Nothing expired. | The same, and a recovery of lost voters founds a new identity. | It shortens `--retain-idle`, and loses a shard's three keepers among seven nodes, so that the leader stays. |
| upgrade-2, upgrade-3 | The machines did not return. | Disks that missed a new identity hand nothing over. | It loses three keepers among seven nodes. None of 400,000 violations is lost. |
| upgrade-4 | The machines did not return. | The same. | Each of 5,000 violations must be listed, or printed by `rove salvage`. |
| ops-8 | The recovery did not begin. | A lone survivor needs a second node. | It starts an empty one first. |
| engine-17 | Events were not acknowledged. | A restored cluster waits for its rules to be confirmed. | It confirms them. |
| record-4, record-9, record-10 | The shards did not spread. | The default is 256 shards. | It asks for 1,024. In record-9 the longest wait was 1.3 s, where the script allows 2 s and aims at 1 s. |
| connectors-4 | No verdict came in 5 s. | The key is `pending` for longer, probably until its doubt settles. | It waits for 15 s, and gets `violated`. |
| go-node-19 | The script could not decode the header. | The header now has a sealed token and a second part. | It decodes each part. None of 20 shows a key. |
| clients-16 | Node.js dropped no event. | What `close` leaves unanswered stays in the ring's file. | It sets `ROVE_SPOOL=off`. |

clients-16 also shows a difference between the libraries. With all nodes paused, Go's `Close` fails twice and counts ten drops. In Node.js the first `close` rejects, but a second resolves, although no node has answered. All 20 events were stored once the nodes went on.

## What the upgrades cover

For each release, the stage builds its binary from the history, and lets five real nodes of it write the data. It then upgrades them:

- under that release's own load, after SIGKILL and after SIGTERM, checking each verdict and an old cursor;
- with 5,000 open deadlines, all of which must fire;
- after a recovery, where each published verdict must be listed or salvaged.

For `5a0151f3` it also rolls forward and back under load, finalizes, and restores before finalizing. For the four older ones it checks that releases refuse to mix, that a failed upgrade can go back, and that copies can be upgraded beside the live cluster.
The data is seconds old and has a few thousand keys. The stage upgrades no large or aged store, and none that has been through several releases in turn.
