# A Node.js answer with no body lacked what its handler emitted after a write

**Found by** a tester of the fix for [moved lengths](moved-length-hides-a-cut.md).

**How it showed.** A handler wrote for a HEAD, paid and ended. Its caller then released, and 10 of 10 were false violations. So it was with a 204.

**Cause.** The token was set at the first write, where Node fixes the header's text. But Node sends an answer that has no body only at `end` or `flushHeaders`.

**Fix.** Those two calls replace the token in a header that is fixed but not sent. Holding the writes back was weighed and not tried: it would delay their errors and callbacks, and keep a whole download in memory.

**Cost.** It needs Node's `_header` and `_headerSent`. Such an answer works out its token twice.

**Test.** The four tests "the caller of ... follows what its handler emits between a write and ..." in `clients/node/test/afterwork.test.ts` failed without the fix.

**Rerun.** On real processes all 20 were satisfied, on Node.js 20 and 26.
