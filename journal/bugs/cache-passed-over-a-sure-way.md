# The cache passed over a sure way to a note

Found by a tester, as one `inconclusive` among 10,248 calls under faults, and then 8 among 12,000 with none. No release had it.

**How it showed.** A handler emitted between two writes, and its caller read the whole response through an instrumented Go gateway. If the caller's next event came after the gateway had stored its note,
and was judged on the gateway's node, it was unsure. With a queue that took 3 s, that was 60 of 60 events, against none with no wait.

**Cause.** Such an event has two references: the origin's as unread, and the gateway's as read, whose note has the origin's as read. If the origin's sorted first, the inquiry saw the news as possible.
The cache then passed over the gateway's note, since all notes that name the key had been seen. That shortcut counted notes, and not how surely each was reached. It could only add doubt.

**Fix.** An inquiry with possible news does not take the shortcut on a sure reference, for its first 256 notes. With no bound, each unsure event of a long job would walk that job's whole chain.

**Wrong guesses.** The first eight were all of one Node.js 20 process, in two bursts, so we looked for a race in its reader and in the gateway's flush. Our first test with a queue passed, since its gateway had a node of its own.

**Test.** `TestACachedNoteMakesSureWhatAnotherReferenceLeftInDoubt`.
