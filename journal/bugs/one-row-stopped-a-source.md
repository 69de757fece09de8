# One row or setting stopped a source for good

**Found by** a tester of the connectors (sources-11, 12, 13 and 17).

**How it showed.** The source restarted for ever at a `bytea` of over 512 MiB, a byte that is no character in a rare encoding, a row with no columns, a transaction that took longer to read than `transaction_timeout`, or a slot that was older than its publication. Its slot held the log meanwhile.

**Cause.** Every try met the same error. A look often found the slot free first, and ended the spell before that error was read.

**Fix.** The sessions turn off the server's timeouts, and the connector parses an insert with no columns itself. A free slot no longer ends the spell: the reader goes on to the stream's error. If that is one of the data, it waits until the earlier rows are acknowledged and advances the slot past the transaction, or to the log's end if the publication was missing. The next spell takes that for a break, as it does any advance, so a kill in between can't hide it.

**Cost.** The rest of such a transaction is not read.

**Test.** `TestAByteThatIsNoCharacterInARareEncodingStopsNoSource`, `TestASlotThatIsOlderThanItsPublicationStopsNoSource`, `TestARowWithNoColumnsStopsNoSource` and `TestTheServersTimeoutsEndNoSession`.
