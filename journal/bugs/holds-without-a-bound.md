# One sick node could hold timeouts back without end

**Found** by a tester of deadlines: a node with no shards that restarted every 2 s stopped all timeouts for as long as that went on. Another tester saw them 15 s late after a pause of 5.5 s, and a reviewer of the tests 297 s late beside a host that could commit nothing.

**Cause.** Each hold had a lease, but things other than a sender's try renewed it: each start of a node, each new node that had yet to speak, the reading of a post that had lain in a socket, and a host's own copy.

**Fix.** A home heeds holds that name no event for only 6 s of rounds, whoever renews them. A refused event's lease counts from its try. A copy stops holding 9 s after its last try, if its shard should be serving and answers this host nothing.

**What failed.** The cap first covered events that wait for their rules to compile, which are known to be there, and made them `overdue`. It also covered copies whose letters were lost, and `TestThousandsOfTimelyAnswersCountAfterTheirLateRetries` failed. So such a copy still holds for as long as it is kept. With the shorter lease alone, timeouts were still 10.9 s late after the pause: each stale post that was committed looked like the return of a slow sender, and prolonged the others.

**Cost.** Senders who were kept out for over 6 s while the rest of the cluster worked get no further grace.

**Open.** The return of any refused event begins the lease of later ones anew, since they may have the same sender. That includes notes whose word of commit was lost when registrars changed. So in 4 of 2,000 storms a timeout came 10.1 to 11 s after the last fault. Shorter leases would make a slow sender's timely answers `overdue`, which is worse than a wait.

**Tests.** Those of `bounded_holds_test.go` in the simulator. `TestRandomFaultsPassNoLateAnswer` now also measures how late each timeout is.

## Two holds that were left

**A copy whose letters are lost** now stops holding 25 s after its sender's last try. That is a bound, but it is not the 10 s that follow a failure which has ended. The host can't learn whether a retry was judged late, and `TestThousandsOfTimelyAnswersCountAfterTheirLateRetries` needs the hold for 20 s. Past 25 s such an answer is `overdue`.
`TestAHostWhoseCommitsAndLettersAreDroppedHoldsNoDeadlineForLong` had no verdict after a minute, and now wants one in 27 s.

**A return** prolongs later leases by 5 to 6 s, whether the event is committed or refused again. An attempt to shorten that was built and undone. We guessed that only a refusal gives a sender reason to pause, and let a commit prolong them by 2 s.
One of 2,000 storms of `TestRandomFaultsPassNoLateAnswer` was still 10.2 s late, in seed 1687. We blamed a first figure of 2 to 3 s, but it was as late with 2 s.
A tester of deadlines then had a sender work off six refused bodies on real nodes, one every 3 s. In two runs, 100 and 20 of its 120 timely answers were `overdue`, and none were with `4e200e32`. A false alarm is worse than a late timeout, so a commit prolongs leases by 5 to 6 s again.
`TestATimelyAnswerCountsThoughItsSenderPausesAfterEachAcknowledgement` failed under the attempt. The storms again allow 12 s after a return.

A chain of returns still prolongs other senders' leases for as long as it lasts. A node can't tell whose they are, since a sender may change its node and its connection. `TestASenderThatComesBackProlongsNoOtherKeysWait` is expected to fail. Such a chain [can make timeouts 42 s late](a-backlog-holds-other-timeouts.md), as they were in one run.

A tester of deadlines traced seed 1687. Three nodes still counted some 19 events from the faults as waiting, and the return of an unrelated answer prolonged their leases by 6 s, although it was committed. Before these fixes, 4 of 1,500 storms were 10.1 to 12.5 s late.
`TestATimeoutIsPromptThoughAHostsCommitsAndLettersAreDropped` holds the copy whose letters are lost to the promised 10 s, and is expected to fail.
