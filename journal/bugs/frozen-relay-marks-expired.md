# A relay that woke from a freeze marked keys that had been judged

**Found by** a tester of the connectors. `160ee38` has it too.

**How it showed.** One of two relays was frozen for 10 s, with a `retain` of 4 s. After 4 of 20 freezes, 5 to 15 keys that had their verdicts got `expired`.

**Cause.** The relay sent the rows that it had read before the freeze, however long ago. The other relay had sent them meanwhile, and their keys had expired.

**Fix.** Just before it writes a batch, the relay checks that its query began under half a retention ago, as the client libraries do for a repeat. Otherwise it leaves the node, and reads the rows again.
A freeze that falls between that check and the write's end can still repeat a row, which marks its key and gives no second verdict.

**Cost.** Such a batch waits half a second more. The first version also [stalled a slow relay](slow-relay-sends-nothing.md).

**Test.** `TestARelayDoesNotSendWhatItReadLongAgo` failed without the fix.

**Rerun.** None of 20 freezes gave a false alert.
