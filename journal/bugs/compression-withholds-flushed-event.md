# A flushed event waited for the next write

Found by a tester of the clients (clients-18).

**How it showed.** Under Express's `compression`, 10 of 10 first events waited the whole 3 s.

**Cause.** A held write reached gzip after the flush.

**Fix.** It was mended after `160ee38`, before this list was worked through: see [lost edges](../lost-edges.md). `flush` releases what is held. A later tester found that a `flush()` before any write then opened a stream with no trailer, so a header that leaves with `end` is never open now.

**Test.** "an outer layer's flush finds the writes before it" fails on the sources of `160ee38`. "a flush that sends no header opens no stream" in `clients/node/test/edges.test.ts` failed without the second fix.

**Rerun.** 0 of 10 were withheld, and the longest wait was 99 ms.
