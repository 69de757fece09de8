# A Node.js exit gave no cause for unsent events

Found when a test of the exit failed on a loaded machine, in 11 of 12 runs. No release had it.

**How it showed.** A short program whose node refused it, as for a wrong token, waited and then said only that events were unsent.

**Cause.** If the program ended before its first dial, only the thread of the exit dialled, and that thread dropped errors and statuses.

**Fix.** The thread passes them on, and the last is reported if events stay unsent. The test is unchanged, and a second one exits before any dial.
