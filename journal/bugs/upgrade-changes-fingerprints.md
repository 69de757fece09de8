# The upgrade from `fd5eef8` made equal large values differ

**Found by** a tester of the engine (engine-4, and a lead on stored results). 254 of 400 triggers were `violated`, though each had the very same object as its match.

**Cause.** A large state keeps only a fingerprint of a value, and the results of expressions on it. `fd5eef8` rounded every number in those to a double, and `160ee38` compares them with exact ones.

**Fix.** In a monitor that `fd5eef8` began and that has abridged values, such a value equals whatever it may have been rounded from (`rules/rounded.go`). A stored fraction equals another operand within a few roundings of it. A new value that rounding would change is kept whole there, so that it can be compared with those of both releases.

Rounding everything in such monitors was weighed and dropped, since `160ee38` has added exact fingerprints to them and nothing tells the two apart. For the same reason, nothing can tell whether a value that `fd5eef8` abridged equals one that `160ee38` abridged, as the digits of both are gone. On real nodes, 24 of 40 such triggers were falsely `violated`.
So the view now remembers whether `160ee38` has led the cluster. If it has, the comparison of two abridged lists or objects with different fingerprints is unknown in these monitors, and new ones are kept whole.
Pairs that really differ then give `rule_error` too. A cluster that comes straight from `fd5eef8` is judged as before. What `160ee38` has already concluded from such a pair, in a verdict or a fact's marks, stays.
`TestValuesThatTwoReleasesAbridgedAreNotTakenToDiffer` checks this. On real nodes, the 24 false violations and 10 true ones became `rule_error`. New triggers got their right verdicts, as did all after a direct upgrade.
A first form took the flag from the view of the node that ran `rove recover`, which may be empty. `TestTheViewRemembersWhetherFormat2HasRun` failed with that.

**Cost.** Those monitors use no index for objects or for expressions of one attribute. Their abridged values stay as coarse as `fd5eef8` made them.

**Test.** `TestValuesThatWereAbridgedRoundedStillMatch` loads a state that `fd5eef8` wrote. Without the fix, three of its four rules were `violated` for the first trigger.

**Rerun.** All 400 are `satisfied`.
