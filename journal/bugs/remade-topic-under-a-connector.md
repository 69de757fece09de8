# A topic that was made anew lost records, or ended the connector

**Found by.** A tester of earlier leads. A tester of users' reports found the exit.

**How it showed.** Under `tokens`, 20 of 30 new records were skipped with no trace. With newer brokers the process exited, and its other sources with it.

**Cause.** Only `log` asked for the topic's id, and another id was a final error.

**Fix.** Every poll is checked, under both orders. On any change, and on any failure after a good start, that source alone starts over from its cursors.

**Cost.** Under `tokens` too, a record may now wait 50 ms for the check.

**Test.** `TestATopicThatIsMadeAnewUnderAConnectorIsReadWhole`.
