# A timely answer was overdue at a node that had paused

**Seen** on five real nodes. Answers were posted before their deadline to a node that SIGSTOP held for 0.3 to 3 s across it. All got 200, but in 6 of 42 pauses some instances were `overdue`.
The simulator had missed it, since a node there gets the inputs of a pause in their order, with no time between them.

**Causes.**

1. A node that woke spoke in a round of watermarks before other goroutines had read its sockets. It thus vouched for events that it had not seen.
2. A batch carried an age. A pause between measuring that and submitting the batch made its events arrive that much later.

The first was taken for the only one. With it mended, about one pause in 20 still failed, and the trace log showed that those answers had been read just before the pause.

**Options for the first.**

- Treat a pause like a restart, and wait 2 s for senders. Every hiccup of a busy machine would then make timeouts later than is promised.
- Let every watermark lag by some ticks. That needs no threshold, but delays all timeouts.
- Ask the kernel about every socket. That misses what goroutines have read and not yet submitted.
- Hold the watermark at the start of a gap between ticks, until the node has run for some more. This was chosen, and the others were not built. It counts ticks, so a second pause does not use the wait up.

**Fix.** After a gap of over 50 ms the watermark stays for 12 ticks, but at most 6 s behind (`watermark/pauses.go`). A batch now carries an instant, which the loop turns into an age by the core's own reading of the clock. None of 192 pauses failed then.

**Limits.** The 12 ticks are a guess, and a node that needs longer to read its sockets can still be overtaken.
Pauses with no round between them add up to one silence. In the fourth pause of 1.5 s in a row, the node has lapsed, and its answers are overtaken although they have waited for less than 6 s.
