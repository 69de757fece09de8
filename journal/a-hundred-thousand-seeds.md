# A hundred thousand seeds

By `c726e71` the quorum protocol had passed about 30,000 random seeds, the log's model, and some hundred outside checks. 364 machines then ran 275 new seeds each, from
1,000,000 + 1,000 × the machine's number. Seven failed, so the default of 450 seeds would have met one in about 30 full runs.

| seed | what it showed | cause | change |
|---|---|---|---|
| 1294086, 1388240, 1219052 | A monitor got `state_lost` though a holder had its state; acknowledged events vanished with no mark; two holders differed. | A witness had become the home, and had the state only in an inherited entry. It copied its tables before applying that. The copy replaced the holder's good state with none, and the holder's own form of the entry was a change to it. | A leader copies nothing until it has applied what it inherited (`TestCopyAfterRecoveryErasesNoState`, `TestALeaderCopiesNothingBeforeItsFirstCommit`). |
| 1291132 | The simulator ran out of memory. | A node without a leader followed referrals in a circle at once, and each repeated frame added a round. | It follows one in 5 ms at most. |
| 1023167, 1131252 | A hop was acknowledged with one copy. | State recovery had given up one piece of a large monitor, which goes on until it needs that piece and is only then marked. | None. `deb9818` excused such pieces in the check. A review found that weaker than the promise, so it was taken back. Such a monitor is now [marked at once](lost-pieces.md). |
| 1390210 | A verdict was missing. | The check was wrong. A commit sat in a simulated backlog until the clock had jumped past its monitor's retention, and rightly got `expired`. | Backlogs drain before the jump. |

The first row is a real loss. It takes both holders away at once, and a new home that reaches one of them before a quorum. The log's model could not show it, since it copies tables in one step.
Any change to the control group shifts every seed's timing, and mine made 1294086 pass before its cause was found. So the causes were traced on the old commit, and the tests are scripts.

## The second hundred thousand

At `475cde6`, which had the excuse for lost pieces, 100,000 further seeds from 2,074,000 had one failure. In 2103850 an ended monitor lost its state, and a late event gave it a new one that had not ended.
The index of unfinished monitors assumed that this cannot happen, and left it out. The monitor already had its mark, so no verdict was missed. A rebirth is now noted like a birth.
