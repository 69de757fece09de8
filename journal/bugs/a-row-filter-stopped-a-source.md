# A row filter stopped a source

**Found by** a tester of the fix for [rows that stop a source](one-row-stopped-a-source.md).

**How it showed.** The publication's row filter failed on one row, and the source started over for ever.

**Cause.** The server sends a transaction's beginning only with its first row that passes. So the connector did not know which commit to pass.

**Fix.** It finds that commit by bisection, as the least position up to which the server can't peek at the slot, and advances past it. That is a break. Advancing to the log's end would have lost all later rows, and the error names only the row's position, which lies before its commit.

**Cost.** The server decodes the slot's log up to that commit about once for each bit of the lag's length.

**Test.** `TestARowFilterThatFailsOnATransactionsFirstRowStopsNoSource`. A preview still ends at a row that the server can't send, which `TestAByteThatIsNoCharacterInARareEncodingStopsNoPreview` expects.
