# Marks for drops waited for a rest after each entity

Found by a tester of the fixes for stalls. The fix for [a lasting overflow](overload-harms-bystanders.md) caused it, and no release had it.

**How it showed.** One brief overflow dropped events of 2,000 idle keys in each of 24 entities, on five real nodes with 480,000 monitors. The last `dropped` came after 49 s, and after 7 s before that fix.

**Cause.** A home rested for up to a minute after each entity's walk, and the rests doubled as if the overflow went on. The manual allows a minute in all.

**Fix.** A home walks all the entities that wait, and rests after that round, in proportion to all of it.

**Cost.** With many entities in a lasting overflow, walks take more of a node, since one rest is still at most a minute.

**Test.** In `TestAFilterWaitsForOneRestHoweverManyEntitiesHaveOne`, the fifth entity waited 116 s without the fix.

**Rerun.** The same overflow had its last mark after 11 s.
