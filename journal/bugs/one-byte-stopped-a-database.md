# One byte stopped a database's source

**Found by** a tester of the PostgreSQL source.

**How it showed.** A program wrote `Á` as UTF-8 to a `WIN1252` database. No later row was read, the slot held the log for good, and most warnings said that the server had taken the slot.

**Cause.** The server stores the byte 0x81, but can't convert it, so it ended the stream at that row each time. The connector saw the free slot before it read the error.

**Fix.** The connector takes such an encoding raw and converts it, and the value is absent. The stream's own error comes first.
A comparison of every character with the server's showed that x/text differs in `EUC_CN`, `EUC_KR` and the control characters of ISO 8859. A key must not differ from a program's, so the server still converts those, which is a known issue.

**Tests.** `TestAByteThatIsNoCharacterCostsOnlyItsValue` and `TestRawEncodingsAreReadAsTheServerReadsThem`.
