# Doubt settles without a connector that stays down

**Found by** a tester of the connectors. It is open.

**How it showed.** An entity had an explicit `settle`, and its Kafka connector was stopped for longer than `--pending-timeout`. All 20 new triggers were `violated` and settled, in 3 of 3 runs, though what they required lay in the topic. The keys were marked only once the connector returned.

**Cause.** The [roll call](../roll-call.md) gives up on every silent sender alike (`outlasts` in `watermark/roster.go`), and later doubt does not wait for it. That is right for a dead ring, which gets no more events. A topic goes on filling with nobody reading it. An outbox does too, and its relay takes the same path, but nobody has run that case.

**Why it has no fix yet.** These were weighed on paper.

| option | finding |
|---|---|
| Never give up a name that begins with `?` | All entities share one heard time, so no doubt would settle anywhere, and deadlines beside any connector would wait all of `logWait`. Agents and span connectors have such names too, and may be gone for good. |
| Extend the lost span while the store is away | Lost spans are shared by all entities too. |
| Keep the absent store in the roster, and name it in each word | A restart after an hour, or a node's loss, forgets it. A sender that returns is exempt from earlier rolls, so doubt from just before would settle ahead of its backlog. |
| Ask for proof from each listed connector | This is the one to build. It changes the words of all nodes, so it needs the roll call's random test and the simulator. |

**The design.** Doubt on an entity is heard only if each connector in the view that `MayLog` it has answered a roll from after the doubt.

- A node's word has the last roll that each listed connector has truly answered there, with no exemption. Rounds merge by the greatest, and carry these only while a roll is wanted.
- Settling takes the least of those times and today's. Without an answer, the doubt ends as `unsure` by its own timeout. Deadlines keep today's time, so none gets later.
- The view says who counts. So nothing is stored, a node that forgets only asks again, and removing the connector ends the wait.
- A relay is not in the view. It would first have to announce its database and entities there, and be removable as a connector is.

**Until then,** give no `settle` time to an entity whose connector or relay may stay down. With none, doubt towards their events never settles.

**Test.** `TestDoubtTowardsATopicDoesNotSettleWhileItsConnectorStaysDown` is expected to fail. It also checks that another entity's doubt still settles. A fix needs cases for the removal, for a return with a backlog, and for deadlines.
