# Missing links in a cut

**Symptom.** Under `require: login -> not logout` with a `where` on ids and `unlinked`, a trigger whose login lay in another flow was `unordered` in a log of 100 events, and `violated` in one of 40,000.
The oracle tests allowed the two to be swapped after a cut, and [cuts.md](../cuts.md) called it a weaker meaning.

**Cause.** A cut keeps what a search of the *recorded* order needs. `unlinked` searches the order that missing links would give.

**Options.** `limit` for every such timeout after a cut would hide all real violations on a long key. Keeping every fact would do the same from 12,000 facts on. So a cut now notes, by zone, why a dropped fact might matter (`monitor/cutlinks.go`):

| dropped fact | it spoils a timeout |
|---|---|
| A single step, and a like fact stays | never |
| The end of a chain, whose values went since a `not` or a marker hides it | if the trigger does not see its zone |
| Any other step of a chain | once two steps of some arrow have had concurrent facts. A cut makes that lasting, since it may drop those. |

A match that is found is `limit` too if a dropped `not` event or marker might bar it, or a haze might order its events.

**What the oracle added.** With the allowance gone, the usual 1,500 mixed seeds passed the first draft. Seeds with only `unlinked` rules found three holes.
A link *into* an old event puts that event's dropped followers between the steps. And the events that a full monitor did not record may be the match, even after a cut has ended its blindness.
While a trigger waits across a cut, a fact that follows it may come to stand in for one that does not.

The first draft weighed the losses when the wait ended. In a file that is the end of the log, so losses that came long after the trigger made even a single flow `limit`. They are now weighed whenever a search fails.

**Left.** The third row is coarse: one concurrent pair makes later timeouts of a chain `limit`, until a `window` or `since` hides the loss.
A trigger that is still waiting when a cut takes it is `limit` as soon as another flow brings a possible step of a pattern that has several.
