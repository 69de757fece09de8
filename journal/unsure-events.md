# Unsure events

**Problem.** A client that knew it had lost an edge made the next event follow `lost-context`, which nobody sends. That event never became ready, and neither did any
after it, so one doubt ended all judging of a key. Doubt was so dear that the wrappers had to be exact, and most of their bugs came from trying.

## The choice

An event may now be **unsure**: it is ready as usual, and may have more past than is recorded. So may all that follow it. Any other event has exactly its true past.
A verdict counts if no further edge into an unsure event could change it.

- **The mark stays `lost-context` in `after`.** A flag on the event alone would have needed a flag in each clock of a token too, and a change in every client. As it is, released clients get the better
  meaning with no change, and digests of stored events still match. `"unsure":true` exists for files and posts, and is not in the digest. A waiter that an earlier release stored keeps its edge, and ends as it did.
- **The state has one number for each source,** its first unsure `seq`, since a source's later events follow its earlier ones. A key with no doubt stores nothing, so old states open unchanged. A bit for each step was the first idea,
  but events between steps have no record, and would have had to become steps.
- **The search is unchanged.** An unsure event's guard is lowered to unknown for the terms where more past could undo a match: after `not`, and beside `||`. The search already tells sure matches from possible ones.
  The one trap was that terms with the same text share their selection of facts, so that sharing now goes by this property too.
- **A match whose own events are sure decides for an unsure trigger,** unless the pattern ends in `not`. The simpler rule, that a pattern with any `not` never decides then, saved no code.
- **Totals.** `count` and `max` can only rise and `min` only fall, so a bound that is passed for good decides. The direction is worked out from the syntax, for comparisons and logic only.
  Arithmetic is left out, because `+` also joins strings and a factor may be negative.
- **Rules with no trigger to carry the doubt** mark the key: `never`, and the `unordered` instance of `forbid`. The mark comes as soon as an unsure event fits a term that uses its past, even if the other terms never get an event.
  Waiting for those would be more exact, but needs a second kind of open instance. It is the first thing to try if inputs whose events are all unsure get too many marks.

## Checks

`TestHiddenEdgesChangeNoVerdictUnmarked` takes edges away from random histories, under random rules of every kind. The monitor must equal the brute-force oracle on the recorded order, and the
verdicts must not mislead about the true order (`oracle.Misleads`). The second check knows nothing of the rules above. It has one exception: a hidden event that can't be evaluated makes a total unknown in the true order,
although it could not take back a bound that was passed.

Both held at the first run, which says more about the size of the change than about care. What did fail was the loader's cache of expressions, which copied an assertion's totals but not their direction.
Its test compares cached with fresh compiles field by field, and caught that.

This supersedes what [lost-edges.md](lost-edges.md) and [carrying-context.md](carrying-context.md) say of events that follow `lost-context`.
