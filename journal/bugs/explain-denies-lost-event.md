# An explanation said that an acknowledged event never happened

**Found by.** A tester of the connectors (connectors-13).

**How it showed.** An acknowledged `paid` had left the trace logs with one node's disk. While other events of the key arrived, about half of 100 explanations
said that it never happened.

**Cause.** The monitor's count of events was compared with the number in the trace logs, which are read later. Events that arrived in between made up for the
absent one. The same count guarded `unlinked` for resumed sources, which the tester gave as a lead.

**Fix.** A lookup now carries each source's highest number, under a hash of its name. A source that had come further than the logs show counts as absent events,
and a gap below that already had a stand-in. A source whose name a very large monitor has not at hand is left to the count.

**Cost.** A lookup's answer between nodes takes about 10 bytes for each source.

**Test.** `TestLaterArrivalsDoNotStandInForALostEvent` (internal/engine/explain) got `never_happened` and `unlinked` without the fix.
`TestALookupSaysHowFarEachSourceHasCome` (internal/verify/sim) covers the way from the home.

**Rerun.** The script held: all 100 were `undetermined`.
