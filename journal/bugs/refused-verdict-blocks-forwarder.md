# The forwarder could stop at one verdict, or miss an alert

**Found by.** Recorded by the project (R9).

**How it showed.** A verdict that the receiver always refused was tried for ever, and held back the rest. Firing alerts were kept only in memory, so one was
missed if the forwarder and Alertmanager both restarted.

**Cause.** The cursor was the forwarder's only memory.

**Fix.** After five failures that may be due to the verdict itself, it is written to a file of its own and synced, and the cursor goes on. The files are tried
again, one at a time, by this run and later ones. A receiver that is out of reach or asks for a pause makes everything wait, as before. The firing alerts have
had a file since before this fix. The record also says that verdicts which expired before a reading began give no 410. That is unchanged: a reader with no
cursor asks for what is kept.

**Cost.** Each such verdict still takes one of eight slots for about a second. A receiver that fails everything fills the directory at that pace.

**Test.** `TestARefusedVerdictHoldsUpNoOthersAndIsNotLost` (internal/tools/forward) timed out without the fix. `TestAlertsOutlastARestartOfBothPrograms` came
with the earlier one.

**Rerun.** There was no script.
