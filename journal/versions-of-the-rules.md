# Old rules are packed, and never dropped

**Problem.** Reading the code for [a thousand nodes](thousand-nodes.md) showed that every version of the rules was kept whole: in memory,
in each save of the view, and in the one frame of at most 64 MiB that a joining node gets. A 20 kB file fills that frame in 3,300
deploys. Every node also kept each version that it had ever compiled.

| option | finding |
|---|---|
| Drop a version that no monitor uses | Weighed on paper. Every home must report the oldest version in its shard, and the view must be able to shrink. The released program rejects both messages. It also bounds little: an idle monitor lives 30 days, and one busy key for ever. |
| A difference against the version before | Weighed on paper. Reading version n takes n steps. |
| A difference against the last whole version | Weighed on paper. Differences grow as the file drifts, so whole versions must recur. |
| A difference against the version whose number lacks the lowest bit | Chosen. Reading takes a step for each bit, and half of all versions have the one before as their base. |

The difference is zstd with the base as its dictionary. A packed version is still one string in the view's list, so neither the
view's encoding nor the saved state has changed.

**Measured** in `TestManyVersionsOfTheRulesTakeLittleRoom`: 1,000 deploys of a 20,345-byte file of 200 rules, each rewriting one rule,
take 142 bytes a version, beside the first 256 KiB that stay whole. The limit of 8 MiB is then about 50,000 deploys away.
Past it a new version is refused, and nothing frees room. A history that the released program has stored is not packed afterwards.

**Upgrades.** The released program can't read a packed version, and a deploy may fall into a rolling upgrade. So the leader packs only when
every node in the view can unpack. A flag in the answers to pings would say nothing about a node that is down, and the view's encoding
has no room for one. So a process says it in the top 16 bits of its incarnation, which was all random. One older process in 65,536 has those bits by chance.

**Compiled rules** that were not used for ten minutes are dropped when another version is compiled.
