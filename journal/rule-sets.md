# Rule sets, shadow rules and their room on a key

**Problem.** A trial as a company of thirty teams showed that they can't share one file and one token. One team's put removed another's rules and printed only a version.
A rule on trial with `severity: none` paged through its `*` verdicts on 20 of 20 keys, and used up each key's one `*`, which hid later drops. Another filled a key's room, so that a second team's rule judged 0 of 100 events.

## A version is a book of files

A version of the rules is still one stored text, which now holds every set's file and history. The control group, the packing of versions and the monitors' headers did not change, and a plain file is the set `default`.
The node that takes a put composes the next book, and the existing check that no other change came between makes that atomic. `If-Match` is checked at the same point.

| option | finding |
|---|---|
| A list of versions for each set | Weighed on paper. Each monitor would name one version for each set on its entity, in every header, grant and commit. |
| Sets and histories in the view's settings | Weighed on paper. Settings travel whole with each change. |
| One book | Chosen. A put costs a pass over all files, and compiles only the documents that changed. Freeing spares the versions in a history. |

A put of one set must not bring back another's withdrawn rule. The first draft copied the withdrawn names into the book. That was needless: a withdrawal names the last version that it covers, and each set knows the version of its own put.

## One mechanism for room

The live rules of one set are a **share**, and its shadow rules are another. A cut's room for old events and open triggers is for each share, and so is the flag that shortens searches after one has run long.

| option | finding |
|---|---|
| A monitor for each share | Weighed on paper. It alone isolates fully. But each would keep the key's order, waiting events and digests again, so thirty sets cost thirty times as much on every event. Pieces, rows and appended deltas are also all by key. |
| Equal parts of one room | Weighed on paper. A set that keeps nothing would still take room from the others. |
| Full room for every share | Weighed on paper. A key's memory grows with the square of its facts: thirty full rooms are 780,000 facts and 38 GB. |
| Full room, up to two live shares and one on trial | Chosen. Past that, those that ask the most get less. Events that several shares keep count once. |

So three sets that each fill their room on one key, with different events, still get `limit` sooner than they would alone. Shadow rules never cause that.
The hard limits on bytes and open instances are not by share, since a value that two sets read has no owner. They are four times as high where an entity has several shares, and cuts keep one share well below that unless it has over 400 rules that wait.

## What a shadow rule says in place of `*`

Saying nothing would let a `never` rule with a misspelt attribute look clean on trial, and then page on every key. So it gives `inconclusive` on its own instance with no trigger.
Doing that at once would make `violated` depend on the order of arrival. It therefore waits the same 2 s for a sure match as a live rule does, and a file gives the oracle's verdicts in any order (`TestShadowVerdictsEqualBruteForce`).
The price is that the rule reports no later match on that key.

We also kept open shadow instances out of a monitor's `Open` flag, and took that out again. A monitor with a deadline counts as unfinished anyway, and its status never read the flag.

Shadow verdicts are counted apart in each shard, so a rule that goes live starts at zero, and metrics leave them out.
