# Verdicts that come twice after a recover

It supersedes the tombstone's list in [ids-that-read-one-way](ids-that-read-one-way.md), and turns the limit in [reigns](reigns.md) into known issues.

## Expired verdicts that a machine brings back

A key's tombstone listed the instances of its latest 8,192 verdicts. Of 8,200 that had expired, a returning machine had 9 listed again.

| option | finding |
|---|---|
| Store the list in pieces | On paper: each offer of 256 batches would read the whole list, so a long key's handover is quadratic. |
| Store ranges of `seq` for each rule and source | On paper: it is small for one steady source, and has no bound for ever new ones. |
| **Give each instance a tombstone of its own** | Chosen. It is a row among the keys' tombstones, so it is copied, filtered and pruned with them. |

An expiry reads its verdicts in portions, and now logs each portion's instances as it goes. If the monitor then changes and stays, those rows are still true: the instances have had verdicts.
A handover looks up each verdict that it is offered. A row takes about 14 bytes by the format, where the list took 8. Neither was measured on a store. No release has stored the list.

## Readers with a cursor

[cursors-that-remember-lost-logs](cursors-that-remember-lost-logs.md) supersedes this section.

A cursor should give exactly the verdicts that did not come before it. The promises called one exception a limit, and were silent on a second. Both are bugs, and both stay open.
Each needs three machines lost and a reader that had read further than the surviving disks. That reader gets 410 first, and the repeats have the same id and bytes.

| case | what a fix would need |
|---|---|
| The survivor's last entries are undecided, and the reader followed a home that the survivor missed. | The cursor must say where each earlier reign ended. Any old disk can be the survivor, so the list has no bound. One reign would mend the commonest case for about 4 KB of cursor, and released cursors have none. |
| A missing machine brings back verdicts that the reader has had. | The cursor past the loss must keep each shard's lost place for as long as a machine can return, which is 60 days, and each adopted verdict its old place and reign. That doubles the cursor at each recover, and meets the first case again if the lost side changed its home. |

Neither was built. Leaving those verdicts out for such a reader would need no room, but would skip some that it has not had, and a missed violation is worse than a repeat.
`TestACursorFromAnUnknownHomeRepeatsNothing` and `TestAHandoverRepeatsNothingToACursorThatHasReadIt` show the two.
