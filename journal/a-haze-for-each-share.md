# A haze for each share

This amends [cuts.md](cuts.md) and [rule-sets.md](rule-sets.md), which gave each share its own room but one cut.

**Problem.** A shadow rule could make a live trigger `limit`. We knew one case: the trigger named an old event whose past had only the shadow rule's facts.
To find others, we ran one random rule alone and beside two more, on 1,500 histories with cuts after 1 to 12 events, and with room for 0, 1, 3 and 20 idle sources. The table counts the cases, of 6,000, with a `limit` only beside the others.

| design | cases |
|---|---|
| One haze for all | 262 |
| Each blur names its shares, and each share chooses ports among the steps that it can tell apart | 55 |
| A share also ignores the repeats that it would not have kept alone | 55. It fixes a scripted case, which the random histories lack. |
| A share's haze begins at its own first step after a port | 33 |

We read three of the 33. In one, a source was retired at another time beside the others, and a row blurs all of its source's events. In the others, the monitor that ran alone had an exact step where the shared one had a vague one.
Four more differed with no extra haze, and we did not find their cause. So isolation is not complete (`TestOtherSharesNeverCostARuleAnExactVerdict`). Nor is the reverse prevented: another share's ports can make a verdict exact that would be `limit` alone.

## Designs that would isolate fully, weighed on paper

| option | why not |
|---|---|
| A monitor for each share | As before: thirty sets would cost thirty times as much on every event. |
| Zones by a share's own ports only | An event that names another share's port would see part of a zone, and a stand-in for facts outside its past. Each share would need its own copy of the old facts, and memory grows with their square. |
| A haze that ignores all rules | It is isolated because it is always `limit`. |

## Room that ports take

Each open trigger is a port, and splits every share's zones. So a shadow rule with 14,000 unanswered triggers needed 14,000 stand-ins from a live sum that has room for 12,000. We found that by reading, since the random cases have ample room.

- If a live share is short of room, the cut is chosen again without the shadow rules' triggers as ports. Their answers may then be hazy, and their old `unlinked` instances end as `limit`.
- Another live set can't be asked to yield. The share may use what the two full rooms leave, which covers one stand-in for each such trigger.
- When zones are many, the shadow rules' idle ports go first.

## What else it took

- A set of shares is one word, so past 64 shares of an entity some have the same bit.
- An adoption renumbers the shares of each haze. Rows can't be rewritten, so they carry a count of such changes, and an older row blurs all shares.
- The first draft gave the haze of a blind step no shares. The oracle showed flipped verdicts within 200 seeds.

## Cost

One chain of 80,000 events had a new source for each, and one rule in each set. These are single runs on a busy machine, in µs of CPU time for an event. The state's size did not change.

| sets | 1 | 2 | 30 |
|---|---|---|---|
| before | 5.9 | 6.9 | 9.4 |
| now | 7.6 | 9.0 | 25.3 |

Most of the rise is in `choosePorts` and `findViews`, which go through all steps for each share. That is not yet improved.

## Processes that partly mix, again

We looked for the cause of `TestATotalStaysExactWhenVeryManyProcessesPartlyMix` by giving it more room. Ten times the idle sources changed nothing: it failed at request 2,001, with 653 zones and 538 ports.
Room for 2,600 facts in place of 1,200 took it to 5,750, and room for 12,000 to 9,545. So the bound on zones, which drops the ports of processes that later return, is the likely cause.
Lifting it would not do, since 779 zones with two counts each already pass the room for facts. It needs a stand-in that is smaller than a fact, which is not built.

We then tried what such a stand-in would give, by not counting the facts of totals against the room. The test has 20,000 requests, and room for 1,200 facts.

| change | first `limit`, at request | old facts | state, KB |
|---|---|---|---|
| none | 2,001 | 1,103 | 61 |
| finer steps in dropping idle ports, at one fact for a zone | 2,001 | 1,103 | 61 |
| totals take no room | 2,259 | 1,305 | 65 |
| both | 5,765 | 2,464 | 114 |
| totals take no room, and zones have no bound | 11,551 | 5,040 | 234 |
| the same, and a port goes after 16 idle cuts | none | 5,260 | 249 |

The last passes the test, with over four times the room. At the usual sizes that would be about 52,000 facts, and `maxWords` holds about 46,000.
It also broke a slow flow beside a busy one, which got `limit` at event 22,728 of `TestAnEndlessKeyIsJudgedExactlyInBoundedSpace`. So none was kept.

## More ports beside other shares

We built three ways to give a share back what it loses beside others, and ran the 6,000 cases of the first table. These counts are of later code than that table's.

| change, on a key with several shares | cases |
|---|---|
| none | 29 |
| A likely source's true last step is a port, besides the first that the share can't tell from it | 27 |
| No source is retired | 32 |
| Each port brings the first step that the share can't tell from it | 30 |
| The first and the third | 28 |

The second shows that retirement is not the main cause, as we had thought. The gain of the first is too small for the zones that it adds, so none was kept.
