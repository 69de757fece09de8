# The alerts of resolved verdicts went on firing

**Found by** a tester of incidents and the archive.

**How it showed.** After 70,000 violations were resolved, about 17,000 alerts still fired. So did the 256 that had been under way at a forwarder's stop.

**Cause.** Only the alerts in the forwarder's file were ended. That keeps 32 MiB, and gets an alert only after Alertmanager's answer.

**Fix.** Every resolved verdict whose alert may be firing is sent as ended.

- An alert that the file has no room for leaves a span of verdict times, one for each minute of ends. The cluster's listings of that span give both the ends and the reminders.
- A verdict that was under way comes again, since the cursor is before it. If it is resolved by then, its end is sent. Storing each batch before it is sent would have cost a second sync, and put refused alerts among the reminders.

**Cost.** After a flood, the forwarder pages through the span's open verdicts for each reminder, and then rests four times as long. A forgotten alert may fire for up to a minute past `--alert-for`, or longer if later deliveries had verdicts of the same time.
A restarted forwarder sends an end for each resolved verdict that it meets, even one that never fired.

**Tests.** `TestAnAlertEndsWithItsResolutionAfterAFloodOfOthers` and `TestAnAlertThatWasUnderWayAtAStopEndsWithItsResolution` were expected to fail. `TestAForgottenAlertIsSentAgainAndEndedAfterARestart` is new.
