# A rebalance forgot which keys had started after a break

**Found by.** The author of the connector, who recorded it as a cost.

**How it showed.** After a break, each restart or rebalance made the keys under way unsure, though they had started after it.

**Cause.** Only the memory of one spell had the keys that were seen to start.

**Fix.** The cursor notes the offset of the last break. A spell that begins in doubt maps the records from there to its offset again, and sends nothing. The same code as for new records decides which starts count.

**Other ways.** Keeping the keys in memory across spells helps only if a partition returns to the same process. The cursor has no room for them.

**Cost.** Such a spell first reads up to 16,384 records, and its process reads nothing else meanwhile. With no bound that could be a month of records. So a key that started further back is still unsure.

**Test.** `TestAKeyStaysWholeThroughARebalance`. `TestANewSpellLooksForStartsAsFarBackAsTheBreak` is expected to fail.
