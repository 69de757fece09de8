# The upgrade from `fd5eef8` made equal large values differ

**Found by** a tester of the engine (engine-4, and a lead on stored results). 254 of 400 triggers were `violated`, though each had the very same object as its match.

**Cause.** A large state keeps only a fingerprint of a value, and the results of expressions on it. `fd5eef8` rounded every number in those to a double, and `160ee38` compares them with exact ones.

**Fix.** In a monitor that `fd5eef8` began and that has abridged values, such a value equals whatever it may have been rounded from (`rules/rounded.go`). A stored fraction equals another operand within a few roundings of it. A new value that rounding would change is kept whole there, so that it can be compared with those of both releases.

Rounding everything in such monitors was weighed and dropped, since `160ee38` has added exact fingerprints to them and nothing tells the two apart. For the same reason, one case can't be mended: a value that `fd5eef8` abridged and an equal one that `160ee38` abridged still differ, as the digits of both are gone. `TestValuesThatTwoReleasesAbridgedMatch` shows that, and is marked as expected to fail.

**Cost.** Those monitors use no index for objects or for expressions of one attribute. Their abridged values stay as coarse as `fd5eef8` made them.

**Test.** `TestValuesThatWereAbridgedRoundedStillMatch` loads a state that `fd5eef8` wrote. Without the fix, three of its four rules were `violated` for the first trigger.

**Rerun.** All 400 are `satisfied`.
