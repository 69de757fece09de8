# A command's post waited 7 s for a silent machine

**Found** in [a long run](../five-hundred-million.md) in which machines were destroyed.

**Cause.** A machine that is gone resets no connection. Only the limit of a whole call ended the post, and that must cover a slow commit.

**Fix** (`apiclient/silence.go`). While a post of `Send` waits, its node is asked for `/readyz` every 0.5 s. If it gives no answer at all within a second, and another node is ready, the post moves on.
That happens once for each node in a `Send`, so that a slow link can't keep a post from ever ending. A shorter limit for the call would have left nodes that are only busy.

**Cost.** A post that waits causes two small requests a second.

**Test.** `TestSendSoonLeavesASilentMachine` waited 7 s without the fix. `TestSendStaysWithASlowNode` and `TestSendGivesUpEarlyOnlyOnce` guard its limits.

**Rerun.** One of three real nodes was frozen under `rove emit`. The command of `4e200e32` waited 7.0 s, and this one 1.5 s, twice. The 300 events had one verdict each.

**A command's first call** still waited 7 s for each silent machine, as a tester of the operator's tools found. So an answer that `rove emit` was given in time was `overdue`. The check that a node answers is now watched like a post.
`TestACommandsFirstCallSoonLeavesSilentMachines` failed without that, and the tester's script takes 1.6 s.

**Reads, and a second silent machine (J48's rest).** A `Send` gave up early only once in all, and other calls never did. Now a `Send` does so once for each node, and every GET is watched in the same way.
A GET has no loop around it, so giving up on a slow node could fail a call that would have succeeded. If no other node answers, it therefore goes round once more, and that node gets its full time.

`TestSendSoonLeavesASilentMachine` and `TestACommandsLaterCallSoonLeavesASilentMachine` failed without the fix. `TestAReadGetsTheAnswerOfASlowNodeIfNoOtherHasOne` guards the second round.
With one of three real nodes frozen, a read took 1.5 s in place of 7. With that node listed under two names, a read took 4 s in place of 14, and a post 4 s in place of 9.5. Each post's event had one verdict.
A read that no node answers can now take a few seconds longer to fail.

**Still open.** Calls other than GETs and the posts of `Send` wait 7 s (`TestACommandsChangeSoonLeavesASilentMachine`, expected to fail). The same watch would serve them, but a node that wakes might make an abandoned change after a later one, and giving up early opens that to shorter pauses.
We tried to show that with a put of rules that was abandoned at a frozen node after 1.5 s. The later put stood in 5 of 5 runs, so the risk is neither shown nor ruled out.

That first call could give up on every node in turn, so on a link that stalls, 10 of 200 commands ended with "it has fallen silent". A tester of the fix found it. The call is now an ordinary read, which gives those nodes their full time in a second round (`TestACommandStartsOnALinkThatStalls`).
