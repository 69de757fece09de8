# A log's events were doubted without cause

Under `order: log`, a record was unsure for any rule with `->`, `||` or `since` once its key had any other source. `rove check --connect` showed three effects.

- One event of a type that no rule names hid a violation, and gave a healthy key its `*`. Whether it did depended on the order of the lines.
- A key with nothing but records lost 3,333 of 10,000 verdicts in 30,000 records. After a cut, a source stands for the retired generations, and it counted as another.
- Each record is a source, so looking through them was quadratic: 2.3 s of CPU for 9,000 records and 12.9 s for 30,000. They now take 0.5 and 5.3 s, as with `followed: true`. These are single runs on a busy machine.

**Fix.** A missing edge ends at an event from outside the log. So it matters only if that event fits a term whose own past the rule reads, and lies in the record's past. Those facts are a selection like any other.

Merely skipping the source of the retired generations would not have been safe. A cut can drop the `a` of `r -> a` because it follows no `r`, and then retire its source. So a cut flags each rule that has such an old fact, even before any connector is known.

**A fourth bug.** A file's mapping lacks the topic's id, so any source of the right length that began with the topic passed for the log. An event of `orders-consumer` was exempt from doubt about `orders`, and falsely violated. The whole form is now checked.
