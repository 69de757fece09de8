# Keys that are older than their record

**Problem.** When rove is first deployed, each key in flight lacks its early events, and `require` calls it violated.

## Options

- *Set the unsure bit on an event that follows no start.* Rejected on paper, since the two spread in opposite ways. Doubt
  passes to all that follow, while an event that follows a start and a stray record has its start. One bank record with
  no context would have made the rest of its key inconclusive, and a `never` rule would have marked every old key.
- *Keep starts as facts, and search the past.* That costs every key a fact, and a cut would have to keep it.
- **Chosen: each source's last unstarted seq.** Until the first start is ready, all events are unstarted and nothing is
  stored. A key that begins with its start pays one flag. The places that ask about an unsure trigger ask about this too.

It cost nothing measurable: 2.0 to 3.3 µs an event in `rove check`, against 1.9 to 3.2 without.

## What still decides

What was never recorded came before the record began, so it can't lie between two recorded events. A match of
`cleared -> not revoked` therefore decides, though it would not for an unsure trigger. So does a count that has passed its bound.

The first wording made every other verdict `no_start`. But an earlier event can't answer a plain `expect` or an `until`,
so a real missed deadline would have been filed under a reason that people learn to ignore. Those stay `overdue`.
Under `order: any` the answer may lie in the lost past, and the reason is `no_start`.
