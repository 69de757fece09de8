# A withdrawn rule kept monitors after a restart

A monitor that only a withdrawn rule's deadline keeps is found by one scan for each change of the rules. That scan only sets prompts, which are in the home's memory and are settled at 2,560 a second in each shard.
Its end was logged at once. A new home then went by the index, which has no row for a monitor with a deadline among those that expire.

We withdrew a rule with `within: 700h` from 40,000 monitors on three real nodes, with a retention of 8 s, and killed the nodes 4 s later. Twice, 27,456 monitors were left nine retentions after the restart. None was left without the kill, or with `d89ab059`, whose every sweep found them.

The scan is now logged by the first sweep that ends with no prompt left, so a home that takes over before that scans again. Holding the sweep's end back for its prompts would have let one stuck monitor stop a shard's expiry.
