# Choosing triggers by their past

**Problem.** `when` sees only its own event. "A transfer after a flag must be reviewed" made every other transfer `overdue`.

**Design.** `given` is compiled as a second `require` rule that shares its trigger, index and scope. So it has the same
search, marks and indexes. A trigger that it turns down gets a false mark, as if its guard had failed, and so takes no
part in `unordered` either. Such a trigger can't share its selection with an equal term of another rule.
It costs 2.7 to 4.5 µs an event in `rove check`, on keys of 8 to 20,000 events, which is what `expect` costs alone.

**No instance must be as sure as a verdict.** Silence passes. So where the same pattern under `require` would be
inconclusive (an unknown, an unsure trigger, no start, a limit), the instance exists and is inconclusive.

## Names

- *No names in `given`.* Too weak: "a flag on the same card" needs one.
- *One match across `given` and the rule's own pattern.* Rejected on paper. With several matches of `given`, it is unclear
  whether one or all must be answered, and an open instance would have to store them.
- **Chosen: `where` is split at `&&`.** A part that reads a name of `given` goes there, and one that reads both sides is refused.

## Explanations

`rove explain` listed each trigger with no verdict as pending, which is wrong for most under `given`. The first version
("Judge order: any, given, until, stated deadlines, starts and unlinked") judged the traced events again with a new monitor.
That can't tell once the flag has left the trace logs, which is usual. Its fallback rested on a wrong guess, that the
status `pending` covers open instances. Now a lookup's `Reach` has a hash for each such open instance.
