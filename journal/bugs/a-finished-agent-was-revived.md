# An agent that had finished was awaited again

**Found by** a tester of the fix [a sender is never forgotten](../a-sender-is-never-forgotten.md), which had brought it in.

**How it showed.** An agent stopped cleanly, and then its node stopped or restarted. Other nodes gave the agent up, and unrelated violations were `unsure` for a pending timeout.

**Cause.** The end of an agent, a relay or a connector was only in one process's memory. Any older copy of the roster brought the name back: an heir's that was half a second behind, or that of a node which had stood in for an heir.
The same memory had no date. A store that had finished at one node, returned at another and was lost there was excused by its old end, which could give a false violation. That showed only in reading the code, and then in a test.

**Fix.** Such an end has a date, and covers the streams that opened before it. It goes to the heirs at once, and to all nodes in a round. They drop the name from every copy, and repeat the end to a node that misses the sender later.
A stored note, as for rings, lost: a connector stores none, and a name's second end would need a key of its own.

**Cost.** One whole roster and 16 bytes in a round for each such end. It needs format 7. If the node crashes before either has gone out, the sender is still given up.

**Tests.** `TestRandomPlansForgetNoSenderAndReviveNone` and `TestAnEndAtOneNodeDoesNotExcuseALaterLossAtAnother`. The earlier random test had only rings, and its faults allow any doubt to stay unsure. The new one has no failures, so it can demand the exact outcome.
