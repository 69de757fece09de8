# The home gives a key its new rules, and never declines

**Problem.** Testers found about twenty ways in which a put for existing keys returned, and old rules went on judging or new ones passed in silence. Most had two roots. Only a host adopted, by its own view. And an adoption could decline, with nothing to note what the key then missed.

**Invariants.** Once such a put has returned, nothing is judged by the rules that it replaced. No rule passes on events that it did not see.

## Who adopts

| option | finding |
|---|---|
| The host, and the home refuses commits under an older edition | Weighed on paper. Deadlines fire at the home, so it needs the code anyway, and crowded keys still need leases of their own. |
| The home, before any commit, grant or deadline | Chosen. A host with an old view just has an old state. The leases for adoptions are gone. |

A connector's announcement changes no rule, so a home could not tell that a host lacked it. A field in each commit would have needed a format. Instead the announcement counts as a put for the existing keys of its entities, which also binds hosts of the earlier release.

Hosts still adopt until format 5 is active, since their home may be of that release.

## Events that wait

A waiter has only the guards and values that the old rules wanted, and no type if they did not name it. A new rule takes what an old role has worked out. If that is not enough, the rule is *unaware* of the waiter.

| option | finding |
|---|---|
| Mark the key at once | Plain reordering beside a put would then raise alerts. Kept only for format 4, which can store nothing else. |
| Give the waiter unknown guards | Weighed on paper. An event has one type, and an unnamed one may be any. It would also say `rule_error`. |
| A flag for the rule, for good | Weighed on paper. A new `expect` rule could never again say `overdue` on that key. |
| A flag for the rule, and a count of the waiters that are older than it | Chosen. It matters only as such a waiter becomes ready, and only for the instances and events in that waiter's past. |

A waiter that may be a trigger of a new rule is handled alike, with a flag of its own: see [that bug](bugs/a-waiting-trigger-gets-no-verdict.md).

## What can't be rewritten

A replaced rule's open instances are ended in portions, so their number no longer stops an adoption. States of the first format needed only their own span of marks. Two cases are left: rules with no type at all, and over 4 MiB of pieces to rewrite. The state then keeps its edition, has the replaced rules withdrawn, and is marked if it lacks a new live rule.

**Checks.** `TestNoAdoptionFlipsOrRepeatsAVerdict` now adopts among waiters, changes `starts`, wants the verdicts with no trigger, and wants a rule that is only reworded to stay exact and earn no mark. It found two mistakes in the first draft: sources that a cut had retired still counted as started under new `starts`, and so did open `unlinked` instances.
`TestRandomFaultsWithAdoptions` knows which put had returned when each event was sent.

**Cost.** Each key takes one more commit after a put, and its host folds once more. The rewrite runs on the home's loop. Keys wait while their next edition compiles. A first draft dropped their requests meanwhile, and a crowded key then waited 324 ms in the simulator.

**Left.** A shortened `within` takes effect at the key's next event or old deadline, so its `overdue` can come late.
