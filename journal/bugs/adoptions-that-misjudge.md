# Three ways in which an adoption misjudged a key

All were found by reading how `--existing-keys` meets other mechanisms. The first two were then shown on a cluster, and the third in the engine alone.

**A trial silenced the live rule.** A name gives one verdict with no trigger, since a second would repeat its id. A draft `never` rule that fired or failed in shadow used that up. Once corrected and live, it said nothing of a real match on that key.
Such a rule now goes on looking, and what it finds marks the key. The same holds for `unordered`. Marking at the adoption would be simpler, but a draft that fired on every key would then raise an alert for each.

**A `*` lent events that it could not name.** It keeps the events of all types that no rule names under one type. After a first adoption had named `paid`, a second took the `*` term to have every `paid`, and `require: paid` was falsely violated.
A `*` now lends only at a key's first adoption. The random test has both ingredients, but its 1,500 cases did not show it.

**A sure match was lent to a rule that would have doubted it.** A connector makes an event unsure only for the rules that look for its types. So the `b` of `a -> not c -> b` stayed sure, and a new `forbid: a -> not r -> b` was violated although a record `r` may have come between.
Such a term now borrows only from a rule with the same pattern.

A fourth guess was wrong. An adoption does end a withdrawn rule's open instances as if the rule had changed, but their verdicts are dropped as they are given.
