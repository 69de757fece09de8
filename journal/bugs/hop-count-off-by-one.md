# A hop count was off by one

Recorded by the project (R48), on 36 machines. It suspected that a lookup had gone to a node that could not start. **It was not reproduced.**

On 36 real nodes we sent 400 events of one key to random nodes, one at a time, and looked the key up at another random node after each. Four times a node was killed, and started again 40 events later.
`hops` and `host` were right in all 400 lookups, up to 391 hops.

The two well nodes that were named as having slow disks did not recur either: no node logged a warning. All shared one disk here, so that says little.
