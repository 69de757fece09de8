# Settling doubt

**Problem.** An [unsure event](unsure-events.md) made all that followed it unsure for the life of its key. A tester ran a shop as a new user would: one call to a tax service with no library made 240 of 240 healthy orders
inconclusive, and hid 40 of 60 planted bugs among them. After a single 502, all of an account's later debits were inconclusive, an overdraft included. Listing hosts cures the first and not the second.

**Idea.** A missing edge needs an event at its other end. The true order is the recorded one plus edges into the events that raised a doubt, the **roots**. Such an edge starts at an event that is recorded beside its root.
So once everything from before the doubt has arrived, the key's own events show where an edge could be missing.

**Invariant.** A settled verdict is the one that the true order gives, or else its key is marked.

## Choices

- **Judge at once, and hold the verdict.** The first plan was to open an instance, as `unlinked` does, and to search when its time ran out. But the home fires deadlines and can't search, a `require` trigger keeps no attributes, and a cut may take its past meanwhile.
  A trigger's recorded past never changes, so it is judged as if it were sure while it is the current event. Its **hold** is then only a text with a time, and needs nothing of cuts or searches.
  An instance that such a trigger opens, under `given` or `unlinked`, puts its verdict in the hold too.
- **Holds are a queue of their own,** behind the monitor's one deadline. As instances they would have shared more code, but a trigger can have both, and a dozen places take every instance for one that waits for an answer.
- **A stray matters, and not any race.** The first rule was that an unsure event beside another prevents settling. Every later event of an account is unsure, so its first ordinary race would have marked it for good.
  Once a doubt has settled, only an event beside a root counts. While one is pending, any event beside the trigger does, which makes a file's verdicts independent of the order of its lines.
- **Only events that the rule looks for count.** Counting every event of a type that the rule names would need the triggers of `require`, and the events that fail their guards, as facts of every key, in doubt or not. Neither can change a verdict.
  Likewise two such events beside each other matter only if the rule reads the past of one, so a sum is judged again as soon as its flows have met.
- **Guards are no longer lowered when an event is stored,** unless its doubt can never settle. A search for an unsure trigger leaves out the unsure facts where more past could undo a match, and the second search takes them.
- **`never` and `forbid` mark only for a knot,** which is an unsure event whose past they read, beside another that they look for. Before, any unsure event of such a type marked the key. Marked keys never settle, so one `never: a || b` would have undone all this for a whole shop.
- **Doubt that can't settle stops all settling on its key.** Keeping the two kinds apart would need a second number for each source, also in the rows of retired ones. Most later events follow the old doubt anyway.
- **A timeout fails the holds, and not the roots.** After a long cut an account recovers. Only a sender that was given up makes a doubt last.
- **Events that have arrived and are not ready** hold a doubt up too. Waiting for none to be left would starve a busy key, so it waits only for those that were there when everyone had been heard.
- **Doubt about a database or a topic stays.** With settling on, the tests on real servers gave two false violations: for a record that Kafka had deleted, and for a transaction whose pooler had moved.
  In each a connector or a library had said "lost" about events that no roll call covers. So a producer's answer and a cause that names `database` count as a producer's doubt. A row with no seal did too at first. But what it may lack is a library's event, so [its own doubt settles](seals.md). The only violations that this gives in those tests are right ones.
- **The cause is a reference with no note.** A field of its own would have changed the token, the event and the notes in four languages. Released libraries carry a reference as it is, and a released node only waits for it in vain.

## Checks

`TestDoubtSettlesInAFileAsTheOracleSays` compares the monitor with a brute-force statement of the rule, in any order of arrival. `TestASettledVerdictIsTrueOrItsKeyIsMarked` knows nothing of that rule: it hides edges, lets time pass between events,
makes small cuts, and compares with the true order. In half of its runs it says that all have been heard while the hidden event is still on its way. They found two bugs.

- A `never` rule's grace for an unknown match ran out while its held match waited, and marked the key.
- A hold was found by its trigger's name, which may be in a piece that `Expire` has not read. Its instance then gave its verdict unsettled.

The second test also showed that `Misleads` was too strict: a sure trigger of `unlinked` may be `violated` where further edges would make it `unordered`. It has no match in its true past either way.

Each has since passed 40,000 further seeds. The simulator's programs (`TestRandomProgramsThatLoseTokensGetNoWrongVerdict`) add storms, cut-off machines and killed senders, and allow no wrong verdict at all where every sender [has reached a node](bugs/a-sender-that-no-node-had-heard-of.md) and answers the roll call.
With a home that takes everyone for heard, 2 of 30 seeds fail. Of the first 200 seeds, one found that a [restarted cluster forgot a node's old disk](roll-call.md).

## The shop

`TestAPartlyInstrumentedShopGetsRightVerdicts -orders 10000` runs on three real nodes with the defaults. Each order calls an unlisted tax service, and a proxy answers 1% of calls with 502.
All 8,000 healthy orders were satisfied. None of the 2,000 planted bugs passed, and 1,781 were reported as with the tax service listed.
In a run of 1,000 orders, the ones that differed were the 22 races. A lost edge might have ordered their two events, so `never: cancelled || shipped` marks the key in place of a violation.

## Cost

A key with no doubt takes 8,060 instructions for each event where it took 7,890, which is 2.1% more of the engine's work (`BenchmarkHop` under cachegrind, the difference of 220,000 and 20,000 events). Its state has the same 182 bytes.

At a node that is far less. We profiled one of five nodes for 150 s at 20,000 events/s with nothing in doubt, on shared cores, and added up all functions of settling and the roll call.
They had 25 of 3,404 samples, or 0.7%, of which half is the roster's work in each tick. At 1,000 events/s they had none of 133. Branches within other functions are not counted, but the engine's 170 instructions are about 0.1% of an event's 57 µs there.
