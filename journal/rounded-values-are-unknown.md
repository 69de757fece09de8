# What `fd5eef8` rounded is unknown, and no longer guessed

It supersedes [rounded-result-in-arithmetic](bugs/rounded-result-in-arithmetic.md), and the fix in [upgrade-changes-fingerprints](bugs/upgrade-changes-fingerprints.md).

## The problem

A key with a state of over 128 KiB keeps only a fingerprint of a large value, and the results of the rules' expressions on it. `fd5eef8` computed those in doubles. Two fixes then guessed the lost digits:
a result counted as any operand close to it, or else as a fraction of small numbers. Prices in cents are no such fractions, and 44 of 200 correct bookings were `violated` after an upgrade of real nodes.
The guesses could also pass a value that differed in its 17th digit.

## Options

| option | finding |
|---|---|
| Guess larger fractions | On paper: past 2^30 most doubles are close to one by chance. |
| Judge such monitors in doubles, as `fd5eef8` did | That release itself gave 79 false violations in the same run. |
| Every stored result is unknown | On paper: sound, but one old fact would make every violation of its rule `rule_error`. |
| A range around every stored result | On paper: unsound, since a difference can cancel and a test can tip over. |
| **Sort expressions by what doubles can do to them, and compute with ranges where that is bounded** | Chosen. |

| the stored value | how it counts |
|---|---|
| a text, a truth value, a count, or a whole number below 2^53 that the expression only picks out | as it is |
| any other number that it picks out, multiplies or divides | as a range of 2^-40 each way. A comparison is decided if the whole range agrees. |
| the result of any other arithmetic, or of a test of one | unknown |
| a list or an object | It differs from one with another fingerprint. It is equal only to one that has no fraction and no number from 2^53 on, and otherwise unknown. |

Such a monitor keeps new values whole if they would fall under that doubt, so they are judged exactly.

**Cost.** A match that needs such a value to be equal is now `rule_error`. On real nodes the 200 bookings gave 65 `satisfied`, whose quotes had been kept whole, and 135 `rule_error`.
And 400 offers with 17 digits, which the guess had made `satisfied`, are all `rule_error`. That is the price of never being wrong, and only large keys that `fd5eef8` began pay it. A wrong total is still `violated`.

**What is still trusted.** An event that wrote a whole number as 5.00000000000000000001 is taken to have said 5, and two of its numbers that one double stands for are taken to be equal. No usual way of printing a double does either.
What `fd5eef8` concluded from guards stays too.

A fraction that is exactly its double, such as 2.5, is trusted for the same reason. The first version doubted it, and so made a match in the fixture of `fd5eef8` `rule_error`.

**Tests.** `TestARoundedResultNeverGivesAWrongAnswer` stores seven kinds of expression as doubles give them, and compares 42,000 conditions with those on the whole value. Two tests load a state that `fd5eef8` wrote.
