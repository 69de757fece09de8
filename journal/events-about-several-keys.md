# Events about several keys

**Problem.** "A parcel loads only if its order is paid" spans two keys, and a monitor sees one. The options were weighed on paper.

- Monitors that ask each other would put a second key's commit on the path of a verdict, and clocks are scoped to one key.
- **Chosen: the client writes a copy for each key.** Nodes need no code for it, and each rule goes on the entity that sees all that it needs.
  The copies are separate events, so only a database transaction makes them all or nothing.

**How a copy names the others.** `attrs.parcel` is what a rule's author would write. But one call can have two parcels.
If that attribute then became a list, `attrs.parcel == p.parcel` would be false, and give a sure and wrong verdict. So it is left out,
which makes such a rule `rule_error`, and `attrs.keys.parcel` is always a list. A call for N keys writes N copies of N names.
