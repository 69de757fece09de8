# Exports took quadratic room

**Found by** a tester of the clients (clients-6).

**How it showed.** One transaction with 5,000 events and as many exports jammed the relay for good.

**Cause.** Each export's note had all events, which made 25 million rows. That never ended in time, and was tried again under the lock of all relays.

**Fix.** From the fifth on, an export's note refers to the first one's.

**Cost.** The reader of such a token needs one more note.

**Test.** `TestManyExportsTakeLinearRoomAndEachHasAllEvents`.
