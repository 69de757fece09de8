# The alert of a mark that a restore had opened stayed ended

**Found** by a tester of the latest fixes, on real nodes. Twenty marks were resolved, and a backup from before that was restored. All were open again, and no alert fired.

**Cause.** The restored cluster had no resolution to undo, so it stored no reopening. A mark that it gave anew was dropped as a repeat, and one that the backup had was not streamed again.

**Fix.** A `*` with a later time is no repeat. The forwarder also asks whether the marks of the alerts that it has ended are open, and fires those again. The first attempt did so only after a 410, but a cursor that is not beyond the backup gets none.

**Cost.** One more search every ten seconds, while it keeps an ended alert of a mark. A mark that the backup has is not sent again to a webhook, nor to Alertmanager once `--alert-for` has passed.

**Test.** `TestAMarkThatARestoreGivesAnewIsNoRepeat` and `TestAnAlertFiresAgainIfARestoreHasLostItsMarksResolution` failed without it.
