# A node stalled after the restart of a large store

Recorded by the project (R44), with ten million monitors. **It was not reproduced, and its cause is not known.**

We filled five real nodes on four cores for a minute, which made 3.8 million live monitors, and then killed and started all of them. The cluster was whole after 1.4 s.
In the next 35 s all 1,365 posts were acknowledged, the slowest in 92 ms. No node logged a warning, and no key was marked.

The store was well under half of the first one's size, and its files were probably still cached. The witness that stopped reading during a copy was not tried.
