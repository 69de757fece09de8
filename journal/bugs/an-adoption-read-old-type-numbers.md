# Removing a rule erased the states of keys with a late answer

**Found** by a tester of the core, on real nodes with no fault. `4e200e32` does not have it. It came with the fix that keeps an answer's arrival for a trigger in a backlog.

**How it showed.** Keys got an event for an `until` rule just after its deadline. A later put for existing keys removed another rule, and 15 to 42 of 100 keys got `state_lost` on a healthy cluster.

**Cause.** An adoption takes the new rules and then compacts the state. The facts in memory still had their old type numbers, which compaction had never read before. It now did, and panicked if the new rules had fewer types.

**Fix.** The facts are renumbered like all else, before the rules change.

**A wrong guess.** A first test kept the `until` rule and removed those after it. It passed without the fix, since its types kept their numbers.

**Test.** `TestALateAnswerOutlivesItsRule`.
