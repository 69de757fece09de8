# A hundred thousand seeds

By `c726e71` the quorum protocol had passed about 30,000 random seeds, the log's model, and some hundred outside checks. 364 machines then ran 275 new seeds each, from
1,000,000 + 1,000 × the machine's number. Seven failed, so the default of 450 seeds would have met one in about 30 full runs.

| seed | what it showed | cause | change |
|---|---|---|---|
| 1294086 | A monitor got `state_lost` though a holder had its state. | A witness had become the home, and had the state only in an inherited entry. It copied its tables before applying that. The copy replaced the holder's good state with none, and the holder's own form of the entry was a change to it. | A leader copies nothing until it has applied what it inherited (`TestALeaderCopiesNothingBeforeItsFirstCommit`). |
| 1291132 | The simulator ran out of memory. | A node without a leader followed referrals in a circle at once, and each repeated frame added a round. | It follows one in 5 ms at most. |
