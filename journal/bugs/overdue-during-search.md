# A deadline fired while its answer waited behind a search

Found by a tester of the engine (engine-13).

**How it showed.** A release that was sent at once, behind an event that needs a search of 20 s, left its hold `overdue`.

**Cause.** The home fires deadlines, and knew nothing of the events that hosts hold. It only let a host with a lease go first, for 2 s.

**Fix.** A host tells the home of each key that is in a search or a fetch, every 400 ms, and of each request that it must repeat, with the time at which the oldest arrived (`host/held.go`).
The home fires that key's deadlines only up to that time (`shard/held.go`). A report lapses after 2 s, so a dead host holds nothing back, and a key that is always busy still times out, since its oldest event moves on.
An event that is refused with 503 comes back as a new arrival, perhaps at another node. So the host reports the refusal too, and the home keeps the first time for as long as refusals come less than 6 s apart.

The first version named every key that had waited 60 ms. That fed any overload: six of the simulator's tests of floods and crowds failed, and one flood was never acknowledged.
Now a host names at most 16 keys in 400 ms besides its searches and fetches, and one report to each home stands for the rest. A grace at every takeover starved deadlines under routine takeovers, so reports go to both holders.

Simply extending the 2 s for as long as a lease is held was weighed and not built: a busy key's real gap would never time out, and a search of under 400 ms asks for no lease.

**Cost.** Every deadline fires 0.1 s later. One on a key with waiting events fires up to 2 s after those are committed, or 6 s after the last refusal. A key whose events are refused without end has no timeouts meanwhile. A node that is overloaded delays the deadlines of all keys, by up to 5.5 s. There is one new peer message.

**Test.** `TestNoDeadlineFiresWhileANodeHoldsItsEvent` got `overdue` and `missing_event` in all its cases without the fix. `TestARealGapStillTimesOut` checks the other side, and passes either way.

**Rerun.** `satisfied`, with the release acknowledged after 16.4 s.
