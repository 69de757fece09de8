# Some columns were misread

**Found by** a tester of the connectors (sources-9, 16 and 19).

**How it showed.** A `char(n)` kept its padding, so an order and its payment were two keys. A dropped domain's unread numbers came as strings. A `timestamp` had no zone, so CEL refused it.

**Cause.** The first and the last were passed on as the server wrote them. A domain's base was asked of the present catalog.

**Fix.** Padding is dropped, and a `timestamp` is read as UTC. A type's base comes from the stream's message for it, and an array whose type is gone is unknown. Only [a new slot](an-upgrade-changed-a-slots-texts.md) gets the new texts.

**Test.** `TestValuesKeepTheirMeaning`, `TestATypeThatIsDroppedBeforeItsRowsAreReadKeepsItsForm` and `TestASlotKeepsTheTextsThatItBeganWith`.
