# Some columns were misread

**Found by** a tester of the connectors (sources-9, 16 and 19).

**How it showed.** A `char(n)` kept its padding, so an order and its payment were two keys. A dropped domain's unread numbers came as strings. A `timestamp` had no zone, so CEL refused it.

**Cause.** The first and the last were passed on as the server wrote them. A domain's base was asked of the present catalog.

**Fix.** Padding is dropped, and a `timestamp` is read as UTC. A type's base comes from the stream's message for it, and an array whose type is gone is unknown. After an upgrade, the first row whose key gets another text is a break. One for every cursor with such a column would have hit each table with a `char(3)` currency.

**Cost.** Rows that are read again across the upgrade are conflicts if their attributes have such values.

**Test.** `TestValuesKeepTheirMeaning`, `TestATypeThatIsDroppedBeforeItsRowsAreReadKeepsItsForm` and `TestAnEarlierReleasesCursorBreaksOnlyAtAKeyWhoseTextChanges`.
