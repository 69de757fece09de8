# Each expiry has an id, and a tombstone lists what was judged

It supersedes the fixes and costs in [handover-renews-a-tombstone](bugs/handover-renews-a-tombstone.md), [handover-stops-at-a-tombstone](bugs/handover-stops-at-a-tombstone.md) and
[handover-counts-other-entities-withins](bugs/handover-counts-other-entities-withins.md), and what [remembering-expired-keys](remembering-expired-keys.md) says of a key that has had its `*`.

## The problem

A key had one id for all its marks, and a tombstone knew only whether that id had been used. Three faults followed, the first two on real nodes.

- A key that had once been marked expired, and got a forbidden event. It was acknowledged, and 100 of 100 keys gave no verdict and no mark, since the id was spent.
- A handover after `rove recover` did give the mark again, to explain the verdicts that it listed. So 100 of 100 ids read `state_lost` and then `expired`.
- A machine that returned with a deadline of an expired key had that key's old verdicts listed again. If the survivors had judged an instance in another way, its id came with the other outcome.

Three earlier fixes had each guessed from times whether a returning monitor was older or newer than the tombstone. The simulator saw none of this. It required the silence,
excused every key of a lost shard from all checks but a wrong outcome, and never let monitors expire between a recover and a return.

## The id of `expired`

| option | finding |
|---|---|
| One more id for each key | On paper: the monitor that holds the mark expires too. The next late event is then silent again, or reuses the id with another time. |
| Count the key's expiries | On paper: the count needs a place in every header, and a restore or a fresh use of the key gives a number again. |
| **The time until which the tombstone lasts** | Chosen. It is stored already, and the instance carries it as `expiry`. |

That time is rounded to a sixteenth of `--retain-idle`, which is 45 hours, while an ended monitor goes after 24. So two expiries could have had the same, and a tombstone now lasts at least a second longer than the key's last one.

The mark is written in one place: whenever the home writes an expired key's monitor that lists no verdict yet. That also mends the silent monitors that earlier releases have stored, at their next event.
Marks that those gave keep their ids. We forgot at first that the commands parse verdicts by themselves and compute the id again, which the upgrade test showed.

## What a handover may list

| option | finding |
|---|---|
| Offer only what lies beyond the log that the reset kept | On paper: tables that are aside would need their ballots and histories, and a mistake loses verdicts. It also knows nothing of what the survivors have judged since. |
| Keep a marked monitor until no machine can return | On paper: that is 60 days in place of one, and breaks the promise to erase. |
| Let a recover found a new generation, and export old verdicts offline | Not built. The verdicts of a returning disk would reach no reader unless an operator acts. |
| **The tombstone lists the instances that have had verdicts** | Chosen. An expiry reads all of a monitor's verdicts anyway. |

Only a monitor that a reset has marked leaves such a list, and only while something that the reset gave up can still be unexpired. The tombstone is kept for that long, though it stops counting as an expiry at its usual time.
So a key that has been used afresh is spared too.

**Cost.** By the format, 8 bytes for each verdict of such a key, and about 5 for each tombstone. That was not measured on a store. The list ends at the latest 8,192 instances, and older ones of a longer key can still be listed again.
A key for which a machine really has new verdicts gets them with `expired`, and is then remembered as after any late event.

## The checks

The simulator now keeps every id that any reader was given, and requires the same bytes each time. A key of a lost shard is excused only if it is marked, and no listing may have an instance twice.
`TestRandomHandovers` recovers two nodes of five, lets no time or a retention pass, and brings the others back. Three planted bugs put the old faults back, and it found each within 30 seeds.

**What can't be checked away.** If no disk at hand has a verdict, the survivors don't know that it was given. They may judge its instance again, or mark a key whose `dropped` was lost, and the id then reads in another way.
To avoid that, ids would have to depend on the reset, and so differ from those of `rove check`. The record of ids therefore starts afresh at a reset. The same holds for a key that is used afresh past its last horizon.

On real nodes, 0 of 100 second deliveries were then silent, and 0 of 300 ids changed their reason.
