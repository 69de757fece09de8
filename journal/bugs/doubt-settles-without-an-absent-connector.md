# Doubt settles without a connector that stays down

**Found by** a tester of the connectors.

**How it showed.** An entity had an explicit `settle`, and its Kafka connector was stopped for longer than `--pending-timeout`. All 20 new triggers were `violated` and settled, in 3 of 3 runs, though what they required lay in the topic. The keys were marked only once the connector returned.

**Cause.** The [roll call](../roll-call.md) gives up on every silent sender alike (`outlasts` in `watermark/roster.go`), and later doubt does not wait for it. That is right for a dead ring, which gets no more events. A topic goes on filling with nobody reading it. An outbox does too, and its relay takes the same path.

**Options.** These were weighed on paper.

| option | finding |
|---|---|
| Never give up a name that begins with `?` | All entities share one heard time, so no doubt would settle anywhere, and deadlines beside any connector would wait all of `logWait`. Agents and span connectors have such names too, and may be gone for good. |
| Extend the lost span while the store is away | Lost spans are shared by all entities too. |
| Keep the absent store in the roster, and name it in each word | A restart after an hour, or a node's loss, forgets it. A sender that returns is exempt from earlier rolls, so doubt from just before would settle ahead of its backlog. |
| Ask for proof from each listed connector | Chosen. |

**The fix.** A key is heard only as far as each listed store that may hold its events has truly answered a roll (`watermark/stores.go`).

- A node's word has the last roll that each listed store has answered there, with no exemption. Rounds merge by the greatest, at about 12 bytes for each store.
- Settling takes the least of those times and the senders'. Without an answer, the doubt ends as `unsure` by its own timeout. Deadlines keep the senders' time, so none gets later.
- The view says who counts. So nothing is stored, a node that forgets only asks again, and removing the connector ends the wait.
- A span connector is no store, since nothing keeps its spans while it is down.

**The relay.** We had thought that only an explicit `settle` was exposed. But a library's doubt settles by default, and the edge that it lacks can come from a row in the outbox.
A relay was in the view only for its unsealed types. It now always lists its database, which makes no version of the rules.
At first a database held only the entities of the rows that a relay had read, which [missed an entity's first row](doubt-settles-without-an-entitys-first-row.md). It now holds all.

**Tests.** `TestRandomFaultsLeaveNoEventInAListedStore` has a store that fills while its sender is away, returns during a storm, and is removed.
`TestDoubtTowardsATopicDoesNotSettleWhileItsConnectorStaysDown` and `TestDoubtDoesNotSettleWhileARelayStaysDown` run the real programs.
