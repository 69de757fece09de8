# Leaving format 4

## The problem

Format 6 begins, and a program works in two formats. So every branch on format 4 became dead: 73 tests of the format in 48 files, among them 24 in the engine. Other work was about to change the same files.

Much larger was the code by which a finalized node ended a node of the release before, or itself. It had to judge which side was to go on after restores and recoveries, had twelve cases, and had caused four known issues, two of which ended healthy nodes.

## What we chose

- **A cluster of format 4 migrates in one stop,** as those of formats 1 to 3 do. The step that `finalize` took from 4 to 5, which keeps the disks that may have strays, now runs in that migration.
- **The two sides of a finalized upgrade refuse each other, and nothing more.** Each says why to its callers and in its log.

An old node that returns alone has no quorum, so it does no harm. Old nodes have a quorum only if most voters were put back from a backup, or if their side was recovered. The first is a restore that nobody has declared, and the second has another identity.
Ending them was never safe either: a stale finalized node looks the same to a restored cluster. `TestOldDisksFormNoSecondClusterBesideAFinalizedOne` showed what was left.
A second reader ran it with `5a0151f3` itself, which lacks the guard that keeps old disks from voting, and so takes events. The finalized node is evidence that a system could use, so that was a bug and no limit.

## One dismissal came back

`5a0151f3` can't be changed, and the only word that stops it is a view of a later format. Deleting all twelve cases had gone one too far.

| option | finding |
|---|---|
| Restore the twelve cases | They judged between restores and recoveries, which are other identities now, and had ended healthy nodes. |
| Have the old side mark its keys | It takes no such request from a node outside its view's format. |
| End every old node that can be reached | A copy that is upgraded as a trial dials its original, and would end it. |
| End an old node that dials us, if its answer to a question shows our own identity | Chosen. It takes about 90 lines, and no finalized node ever ends. |

A declared restore or a recovery under the old release shows in the answer, and is left alone. Old voters dial every voter and seed before they vote, and in the test all four end within 50 ms.
Once upgraded they are known to be old disks, and their shards wait for `rove recover`. The code can go when no cluster can come from `5a0151f3`.

## Two traps

- `5a0151f3` tells its peers that it has migrated as soon as its disk has format 4. A new node would have believed that, raised its disk, and joined a cluster that was never finalized. So it now counts only peers whose handshake shows format 5. It can't refuse the others there, since an empty node of `5a0151f3` says the same. It refuses a control message that has both format 4 and a view.
- Six tests made stored data of format 4 by switching the live writer back. The code that mends such data stays, so they had to stay too. Four now start the simulator from disks that `5a0151f3` wrote in format 4, which take 36 KB. The engine's tests set the few flags themselves.

| option for those tests | finding |
|---|---|
| Keep the writer's switch for tests | It keeps all 24 branches in the engine. |
| Build the old release in the test | It takes a minute, and needs the repository's history. |
| **Store the disks** | Chosen. They run in under a second, and will also test a migration. |
