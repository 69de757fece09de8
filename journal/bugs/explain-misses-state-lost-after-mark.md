# An explanation trusted a monitor whose one mark could hide a lost state

**Found by.** A tester of the connectors, as a lead.

**How it showed.** It was not seen on a cluster. A key has one `*` verdict, so a state that is lost after an earlier mark adds none, and the monitor's count of
events then proves nothing.

**Fix.** On a cluster, any `*` verdict keeps an explanation from saying `never_happened`.

**Test.** `TestAnEarlierMarkMayHideALostState` (internal/engine/explain) got `never_happened` without the fix.

**Rerun.** There was no script.
