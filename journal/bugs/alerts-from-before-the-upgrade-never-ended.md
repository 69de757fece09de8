# Alerts from before an upgrade never ended

**Found** by a tester of upgrades (backups-14). A forwarder of `5a0151f3` raised ten alerts. None ended when its verdict was resolved after the upgrade.

**Cause.** The forwarder searches for resolutions in the time that its alerts' verdicts span, and left out the alerts that name no such time, as that release's don't.

**Fix.** While it has such an alert, it searches all resolved verdicts.

**Cost.** The search is longer until those alerts lapse, after `--alert-for`.

**Test.** `TestAnAlertOfAnEarlierReleaseEndsWithItsResolution` was the known bug.
