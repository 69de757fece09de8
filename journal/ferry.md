# The ferry

## The problem

In a cluster of 100 nodes or more, nearly every message between a host and a home had a packet of its own, and most of those had a bare ACK too.
[Routing](../docs/internals/routing.md#the-ferry) describes the mechanism that replaced that, and [the relays](relays.md) with it.
