# A drop filter belongs to one entity, and its mark blocks nothing

**Problem.** In an outside check one client dropped 1.3 million events of its own entity. The cluster then marked 55,660 of 80,000 parcels that other services had sent whole,
and hid 32,097 of their violations. There were three causes. One filter of 256 KiB covered all entities. It is full long before a million keys. And its mark kept
every event that resumes an earlier generation from becoming ready, which is each first event of any client that has ever evicted a key.

**Changes.** With all four, the same check marks 0 parcels and hides 0 violations. The first alone would do that; the others are for an overflow on the same entity.

| change | effect |
|---|---|
| A filter names its entity. | No other entity is marked, and only that entity's monitors are walked. |
| The mark no longer holds events back. | The dropping client already makes its own resumed events inconclusive, from its own filter. It now keeps that [for good](bugs/unnamed-drop-is-forgotten.md), and not for a day. |
| 2 MiB in place of 256 KiB | By the formula, a million keys claim 0.2% of others, and not 53%. Below about 170,000 keys a filter travels as a list of its set bits, at 12 bytes a key. |
| 1 KiB of it records which bytes occur at each of the keys' first 32 places. | Even a full filter spares keys with another prefix, alphabet or length. It does nothing for keys that look alike. |

The Go client allocates a filter 4 KiB at a time, so that no call of `Emit` clears megabytes.

**Rejected, on paper.** Marking only monitors that already have an event of the dropping client would pass a key whose one event from it was dropped. Leaving out later births
has the same fault. Folding a filter to a size that fits its keys makes small reports cheap, but merged filters then add up their fill, and a long overflow saturates them.
Telling the monitor which process is suspect needs a filter for each process in the view, and a thousand clients can overflow together.

**In the view,** filters merge only if they end in the same quarter of their retention, so that a daily overflow does not keep old bits alive. A new one takes in those under eight times
its size, so that every node is not sent 2 MiB for each small report. Past 12 MiB in all, an entity's filter becomes "every key". A steady overflow used to restart the sweep at each report; now a walk is finished first.

**How long a filter lasts.** It used to be `--retain`, 24 hours, while the monitor that a dropped event would have started lives for 720. With `--retain=2s`, a key whose only event
was dropped got no mark from an event four seconds later. A filter now stores when it was reported, and the control group ends it by the entity's longer retention as that stands
at the time. A fixed end would have reopened the gap whenever the retention was raised. The bounds on the view are the same. The price is that false marks last 30 times as long,
and that a week's overflows share a filter. Keeping it for a second `--retain-idle`, as an expired key is remembered, would double that price, and we don't.

**Refused notices.** While an entity has no rules, both an event and its drop notice are refused, and 200 of 200 live monitors stayed unmarked. The key now goes into the filter, which needs no rules.
Accepting the notice at the node would have covered old clients too, but a misspelled entity would then cause a write to the control group for each frame.

**What remains.** Clients of `fd5eef8` still send one small filter for all entities, and still lose a refused notice. Their marks block no judging.
