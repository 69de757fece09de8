# A branch of a stream of over 10,000 keys was sure although it missed an edge

**Found by.** A tester of the clients, in [the fix that bounded a reader](stream-reader-paid-for-all-keys.md).

**How it showed.** A Go branch began after 10,050 keys of a gRPC feed, read ten payments and released each. All ten were violated.

**Cause.** A branch doubts what the stream has brought since it began. Past the bound, a key read as `Lost` both before and after, which looked like no news.

**Fix.** `Lost` never counts as known, since it can stand for other events each time.

**Cost.** Such a branch is unsure of every key that the stream had no room to list, whether or not a message brings it.

**Test.** `TestABranchOfAFullStreamIsUnsureOfItsLaterMessages`.
