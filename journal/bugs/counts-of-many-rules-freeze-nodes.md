# Counting the verdicts of many rules froze every node

**Found** by a tester with recorded runs.

**How it showed.** Five nodes had 1,000 rules and 100,000 judged keys. One reader asked for `/v1/rules/status` once a second, as the page does.
Posts then took over 4 s or got 503, nodes were declared down, and every answer lacked all 1,024 shards. With 200 rules, posts took 1.9 s.

**Cause.** Each shard merged its counts with a search that took (rules × outcomes)² comparisons. All of a node's homes did so in one iteration, each sent its whole list, 60 MB in all, and the question was sent again after 0.3 s.
The list of the newest verdicts had two more such searches.

**Fix** (`shard/tallies.go`, `shard/surveys.go`). Counts are kept sorted, and merged in one pass. A node goes through at most 50,000 of them in a tick, and other questions wait.
Where a shard has over 64, its node adds them to those of its other shards, and sends one sum a tick. The asker takes a sum only if none of its shards has answered before, so none counts twice.

My first version sorted again whenever a merge added a kind, which nearly every one does. It used 21 s of CPU in the tester's run, against 15 s now and 45 s before.

**Cost.** The answer to a survey has a new layout, in a peer format that is not released yet. Counting a verdict is a binary search, where it was mostly one comparison.

**Test.** `TestCountingManyRules` saw 2.8 MB of answers without the fix. It also checks the sums when answers come after the question was sent again. The simulator has no CPU time, so only the real run shows the freeze:
there the slowest post now takes 0.36 s on busy cores, and no shard is missing.
