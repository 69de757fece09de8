# Events that came after the client's exit hook were lost

**Found by.** Three testers of the clients.

**How it showed.** Python lost the events of a thread that outlived a child's target, and of one that a later exit hook drained. A later hook with 10,000 events lost over 3,000. An `emit` in a finalizer hung Python 3.11. Node.js lost its last events if it was allowed no thread.

**Cause.** After the hook only the exiting thread sent, with a new stream for each event, and all those round trips came out of one budget. Starting a thread never returns while the interpreter finalizes.

**Fix.** The client sends at the last chance that there is, and from then on any thread's `emit` sends by itself. In Python that chance is when `atexit` lets go of its hooks, or when a child's last thread has ended. In Node.js it is a listener that keeps itself last. Only a wait in vain uses up the budget. With no threads, Node.js flushes at `beforeExit`, for 10 s in all.

**What failed.** Letting every thread send by itself from the first hook on was dropped on paper. A child whose target only starts a server's thread would have waited in each `emit` for all its life.

**Cost.** An exit can take longer than its limit while nodes keep acknowledging. With no threads, a Node.js program's own listeners for `beforeExit` run again.

**Test.** `test_a_process_that` and `test_the_events_of_a_later_exit_hook_leave_together` in Python, and clients/node/test/exit.test.ts.
