# Existing keys take new rules by rewriting their state

This replaces the part of [a rule's life](rule-life.md) in which a monitor always keeps the rules of its birth.

**Problem.** A rule was added while 100 accounts were open, and all of them broke it. None was reported, and the rule showed `seen: true, violated: 0`. A busy account never expires.

## What a key takes

| option | finding |
|---|---|
| The whole new version | Weighed on paper. One team's put would push every other team's pending changes onto old keys. |
| That, but only if no other set differs | Weighed on paper. With several teams on an entity, few keys would qualify. |
| A stored mixed version for each one in use | Weighed on paper. Versions would grow with their square. |
| An **edition**: a base version and the latest put for existing keys, in one number | Chosen. Each book has every set's last such put, so two versions give the rules, whatever puts the key slept through. |

At first a key took the plain version where that had the same entity. [It no longer does](bugs/explained-by-a-rule-that-never-judged.md). The shards already count monitors by this number, so the keys that a rule does not cover follow from the editions, and no monitor is read.

## How a state changes

| option | finding |
|---|---|
| Keep the state, and append the new rules and types to the old entity | Weighed on paper. No bytes change, but dead rules pile up for as long as a key lives, and every path through the versions needs its own compile. |
| Start afresh from the sources' counts | Weighed on paper. Rules that did not change would lose their past and their deadlines. |
| Rewrite each fact's type, marks and values, and compact | Chosen. Steps and facts keep their numbers, so the order and the cuts are untouched. |

A new rule that sees no earlier event is sound under the logic of [`starts`](starts.md): whatever follows an event that it sees, it sees too. At first a key did not adopt while an event waited, whose attributes for the new rule are gone. [Adoption at the home](adoption-at-the-home.md) ended that.

That alone would give `no_start` for ever after a change of a threshold. So a new term borrows the events of an old one with the same type and guard, if that kept the values that it reads. If all its terms can, and no cut has thinned them, the rule is exact.
If only some can, it borrows only when more events could not undo a match. An old `a` without the `x` of `a -> not x` would flip a verdict.

A `never` rule that is removed and comes back would repeat its verdict's id, so the state keeps the names of decided rules.

**Checks.** `TestNoAdoptionFlipsOrRepeatsAVerdict` runs random rules through up to three adoptions, with cuts, pieces and abridged values, against the oracle. In 1,500 cases, new rules gave 4,653 verdicts that equal the oracle's, and 6,808 `no_start`.
`TestRandomFaultsWithAdoptions` does it under faults, with two planted bugs.

**Left out.** A trigger whose past has no event from before the adoption could be judged exactly, and a `window` could recover once it has passed. Both would need to know more of the events that were not kept.

## Compiling first

A put sends its file to every node, which compiles the book that would follow and holds it. The real version then finds its documents compiled. Proposing a version and activating it in a second round of consensus was weighed on paper: it needs a rule for slow nodes all the same, and a new state in the view.

**Measured,** with 3,000 rules over 100 entities in 30 sets, and `rove load --rate 1000 --live 2000` on another entity. Each put changed all 100 rules of one set, with `existing_keys`. Three nodes and the load shared **one core** of a busy machine.

| run | p99 to a verdict with no put | with puts |
|---|---|---|
| 60 s, one put | 75 ms | 123 ms |
| again | 24 ms | 71 ms |
| again | 21 ms | 81 ms |
| 30 s, a put every 5 s | 144 ms | 246 ms |

The median stayed at 3 to 4 ms, and every verdict was right. The aim was to move the p99 by at most half, and these runs miss it. A put took about 0.4 s on the idle core and 1 s under load, which is over 1% of a minute, since all three nodes compiled on that core.
We expect far less where each node has its own cores, but have not measured it. Compiling at a lower priority is untried.

Old versions compiled on demand, which took 7 s for 60 of them after a restart. Asking all shards which are in use would grow with nodes times shards. Keys hash to shards, so a node's own shards are a fair sample, and it keeps up to 256 of their versions compiled.

The cluster's statistics listed every rule for every node, only for the page to add them up. They now have the sum.
