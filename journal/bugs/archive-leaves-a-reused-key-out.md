# An archive left out a key's second use

**Found by.** A tester of the archive.

**How it showed.** Ten keys got the same events again after the cluster had forgotten them. The archive had 20 of the 40 events, 10 of the 20 violations, and no gap.

**Cause.** The archiver took any of the last two million identities for a repeat, however old. The backtest also kept one monitor for a key for ever, so it would have ignored the second use.

**Fix.** The roster now has each entity's retention. An event is a repeat only within the shortest that its entity has had, and a verdict's identity includes its time.
Each hour's summary keeps the longest retentions. A backtest takes a key for new once it has been idle for its retention and `retain-idle` more, with no gap in between, unless the cluster gave it `expired` then (`engine/check/lives.go`).
A deadline that only the cluster's rules have counts as if it had run out, since it kept the key there.

**Other ways.** Reading the retention from the archived rules needs no change in the nodes. But those may come after the first events, and don't show what a removed entity keeps. A fixed short time would write most retries twice.

**What is left.** The nodes don't log a monitor's birth, so this is worked out. An open verdict or a stopped reader keeps a monitor longer. If that outlasts both times, as it may with a retention of seconds, the backtest takes the key for new too soon (`TestAKeyThatTheClusterKeptForLongerIsNotTakenForNew`, which is expected to fail).
Hours that were written by format 6, or from its nodes, have no retentions, and no key is taken for new in them.

**Cost.** One map lookup for each event in the archiver. A retry that comes after the retention is written twice.

**Test.** `TestAKeyThatIsUsedAgainIsKeptAndJudgedAsInTheCluster` (internal/tools/archive).
