# Noticing a trigger that never comes

A rule with a misspelled trigger gives no verdicts, which looks just like a healthy fleet. The options were weighed on paper.

| option | why not |
|---|---|
| Flag the rules whose verdict count is zero. | Counts start again with each node, and a healthy `never` rule has no verdicts. |
| Keep a flag for each rule in the control group. | A rule that is edited into a typing error keeps its name, and so its flag. |
| Keep every type that arrives. | Senders choose types, so the control group's state would have no bound. |

The control group keeps the types that have arrived **and** that some rule names. A rule's flag is worked out from those, so an
edit takes effect at once, and a misspelled type in the pattern shows as well as one in the trigger.

Each node watches for the types that are still unseen as it takes events in. That is one map lookup an event, outside the
core's goroutine, and nothing once all have come. The price: a type that arrived before any rule named it counts as
unseen until it comes again, and a guard that is never true is not noticed.
