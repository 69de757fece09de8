# Two open bugs whose runs look alike

A limit needs two runs that give the cluster the same input and need different answers, with no wait or mark that is right in both. These two were argued on paper, and nothing was built. Their tests are still expected to fail.

## A sender that reached no node (doubt-9)

The rule requires `paid` before `released`, and a depot emits `released` under a damaged token.

- In run A nobody has paid. The promise that doubt ends requires `violated`.
- In run B a new process emits `paid`, and dies with its ring before any of its packets has arrived.

No byte of that process reaches a node or the depot, since a damaged token names nobody. So every node has the same input in both runs, for ever, and any wait that ends has the same result in both.
A mark or `unsure` would be true in both. But every settled verdict has such a twin, since an unseen process can be added to any run. So that answer would have to replace all settling, which a user already gets with `settle: never`.

The twin is gone only if something of the process survives. A ring that lasts is delivered, and its late event marks the key. A token that the process passed on could name it, which would narrow the bug (W6) and leave this script as it is.
Otherwise `Emit` would have to wait for a node, which the promises rule out.

## A lead that a delay hides

A connector reads at second 63 a trigger that states second 62. The rule allows 10 s, and a program answers at second 71.

- In run A the trigger's clock is right, and its record took 1 s. The answer is timely.
- In run B that clock is 2 s ahead, and the record took 3 s. The answer is 1 s late.

Only the delay less the lead can be seen, and the runs agree in that. Nothing that comes later need differ, so no wait helps.
`overdue` would be true in both. But for any answer from another clock, some lead and an equal added delay make it late, however live the trigger seems. So it would have to replace every pass between a connector's trigger and another clock's answer.
A margin of 2 s, the greatest lead that is believed where it shows, would pass the test. It would also fail every such answer under a `within` of 2 s or less, and still pass those behind a lead of 3 s. This is time before any part of rove has the event, like a post's way.
