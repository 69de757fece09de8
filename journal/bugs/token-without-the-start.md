# A token of many sources left out the key's start

**Found by** a tester of incidents. On six keys with over 32 sources, a repair with `rove token` got `no_start` from every rule that needs the whole past. A key with 11 sources was judged.

**Cause.** Such a frontier names only the sources that add a fact. An event of `starts` is no fact unless a rule reads it, and the random test had no `starts`.

**Fix.** The frontier also names the newest source that follows a start.

**Test.** `TestAFrontierOfManySourcesFollowsTheStart` failed without the fix, and so did the random test once it had starts.
