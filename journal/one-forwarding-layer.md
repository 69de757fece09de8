# One forwarding layer

## The problem

[On 500 real machines](where-the-time-goes.md), one-core hosts carried each other's frames twice over, and the cluster fell behind at 500,000 events a second with its holders two thirds idle.
[The ferry](ferry.md) and [hubs](hubs-under-a-sudden-load.md) had turns, paces, echoes, advice by event type and nudges, in five packages.

## The design

[Routing](../docs/internals/routing.md#gateways) describes it. The figures of each option follow.
