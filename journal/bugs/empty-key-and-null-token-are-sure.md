# A record with an empty key or a null token was sure

**Found by.** A tester of earlier leads. A later one found the null token.

**How it showed.** 20 of 20 paid orders were violated in each case.

**Cause.** Only an absent key counted as scattered, though librdkafka scatters empty ones too. A header with a null value counted as an empty past.

**Fix.** Both now count as absent.

**Cost.** None.

**Test.** `TestARecordThatMayLackItsPastIsUnsure`.
