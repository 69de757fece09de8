# A test froze the node before the page had read its counts

**Found by** a full run of CI, once in three.

**How it showed.** `TestOutagesLookLikeOutages` waited in vain for "The counts are old". The page that it printed said "The counts can't be read: signal timed out."

**Cause.** The test paused the node as soon as the key's panel was up to date. The counts come from two other requests, which may end later. The page calls counts old only if it has some, so it was right, and the test was wrong.

**Fix.** The test also waits for the first counts before it pauses the node. It asserts all that it did before.
