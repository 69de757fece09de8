# Forwarding on real machines

## The questions

These were written before any machine was started.

1. How many frames a second can a holder exchange with hundreds of hosts before its round trips suffer? That sets when frames should go through gateways, and how often a link should send.
2. Does the cluster still fall behind with idle holders, as [it did on 500 machines](where-the-time-goes.md), now that the hosts' limit has changed and only holders forward?

One machine can't answer them. Its packets cost a few microseconds and never queue, and the model's price for a packet is a guess that these runs are to check.
Half the earlier size is enough: 24 holders and 231 hosts give each holder the same events at 55% of the rates, and up to 11,000 frames a second. No sleeping monitors are needed.
