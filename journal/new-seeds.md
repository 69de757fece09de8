# Runs on new seeds

The tests always run the same few hundred seeds, so we ran `TestRandomFaults` on others. A seed replays only on its commit.

| code | seeds | failures |
|---|---|---|
| `afa4f36d` | 8,000 from 5000000 | [5000065](bugs/a-pairs-trim-reaches-a-third.md), [5005624](bugs/a-pairs-verdict-read-again.md), [5006163](review-of-the-shard.md#a-crash) |
| `8c37440c` | 6000000 to 6019999 | 6015716, the same fault of the check as 5005624 |
| "Keep in a pair's log the verdicts that wait for a third", before its last rebase | 6020000 to 6021999 | 6021976, that fault again |
| "Judge a pair by the thirds that were ready when it committed", likewise | 6022000 to 6027999 | none |

Each failed seed passes on its own commit with its fix. After each 2,000 from 6000000 on, the other `TestRandom…` tests but the one with long folds ran from the same first seed, with `-seeds 200`. None failed.

The worst bug came from a script and not from a seed: [a shard with two members withheld nothing](bugs/two-members-withhold-nothing.md).

The crash of 5006163 still has no script. In that run, late answers of a former ballot committed entries while the member did not lead. It then led with 96 of them not applied, and a new view made it campaign again.
We tried to build that with held answers and slow reads, and our script did not reach the gap.

## The final protocol

Seeds 7000000 to 7027999 then ran on `b8690b41`. That is 28,000 of the 100,000 that we wanted. **Four failed, and we have not looked for their causes,** which may lie in the checker too. They replay on that commit.

| seed | failure |
|---|---|
| 7001874, 7003394 | A key outlived its retention. |
| 7020074 | A key got `*` `state_lost` after a recover, and the checker knew of no cause. |
| 7022867 | A search had not ended, or lacked a shard. |

Their test pinned the seeds, so the first change of any frame's bytes hid them. Each was then traced on `4e200e32`, and that test is gone:

- 7001874 and 7003394: [a sweep forgot the keys that it passed over](bugs/sweep-forgets-held-keys.md).
- 7020074 was a fault of the check. A node joined 1.5 s after three machines had lost their disks, before they were called down, and a move then seated all three in one shard. So the recovery had to reset it. The check looked for that among the past epochs 2 s after the loss, when it was still the present one. It now looks at both, and the seed passes on that commit.
- 7022867 had links of 0.8 Mbit/s, on which a search's answers wait for over a second. `TestASearchBesideAListingOnASlowLinkLacksNoShard` shows such a case, and is expected to fail. The search does say that it lacks the shard.
