# Drop filters name no key, and claim strangers

Recorded by the project (R12, R18). Once a client's notices fill `DropBytes`, further dropped keys go into a filter. A key whose only event was dropped then gets no verdict until an event or a lookup names it. And a filter of a million keys marks one stranger in 500. **No client can avoid both, so they are limits on the promises page, and no code was changed.**

A client must return from `Emit` at once, in bounded memory, for an outage of any length. A bounded memory has fewer states than there are sets of dropped keys, so two sets must share a state. A key that is in only one of them is then either missed or wrongly claimed, and can't be named with certainty. The filter chooses never to miss one. More memory only moves that point, and the client has no disk.

The contract allows the second: a drop marks keys that the client "may have written", and a mark on suspicion keeps no other source's events from being judged. A disk would only be a larger bound. `DropBytes` sets how many keys are named, about 55,000 by default.

**Tests.** `TestEveryDroppedKeyIsNamed` and `TestAFullFilterClaimsNoStranger` demanded the impossible. `TestEveryDroppedKeyIsNamedOrSuspected` and `TestAFullFilterClaimsFewStrangers` hold the client to what is promised.
