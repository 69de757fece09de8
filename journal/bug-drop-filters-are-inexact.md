# Drop filters name no key, and claim strangers

Recorded by the project (R12, R18). Once a client's notices fill `DropBytes`, further dropped keys go into a filter. A key whose only event was dropped then gets no verdict until an event or a lookup names it. And a filter of a million keys marks one stranger in 500. **Both are still open, and no code was changed.**

A client must return from `Emit` at once, in bounded memory, for an outage of any length. A bounded memory has fewer states than there are sets of dropped keys, so two sets must share a state. A key that is in only one of them is then either missed or wrongly claimed, and can't be named with certainty. The filter chooses never to miss one. More memory only moves that point, and the client has no disk.

**Tests.** `TestEveryDroppedKeyIsNamed` and `TestAFullFilterClaimsNoStranger` are expected to fail.
