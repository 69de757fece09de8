# `fetcher` threw where `fetch` did not

Found by a tester of the fixes to the clients, who compared the two.

**How it showed.** A download of 3 MB failed if its status text was not ASCII, or its status was past 599. With node-fetch as the base, every redirect failed.

**Cause.** The copy that [bounds the wait for a trailer](moved-length-and-later-work.md) gave both to the constructor of `Response`, which takes less than the wire does. A redirect's body was cancelled as a web stream, and node-fetch's is a `Readable`.

**Fix.** The copy gets its status as it gets its URL, and a `Readable` is destroyed. That costs nothing. The copy has since been removed, as the origin now ends such a body.

**Test.** The last tests of `clients/node/test/afterwork.test.ts` and `dispatchers.test.ts` threw without the fix.

**Rerun.** All of those calls gave their bodies.
