# A program made a cleaned directory first

**Found** by a tester of the fixes to the rings. A cleaner removed the directory of an agent that was not root's. Another user's program made it anew, and the agent could then never open it.

**Cause.** A busy writer looks at its files every 250 ms, and the agent looked once a second.

**Fix.** A drainer watches the parent, and makes its directory as soon as that is removed. A watch on the directory itself would not do, since it tells nothing while a file in it is open.

**Not done.** A program can still win if it looks in that very moment, or while the agent is down. The agent then logs an error.

**Test.** `TestARemovedDirectoryIsMadeAnewAtOnce`.
