# A trailer over HTTP/2 cuts a download short in Node.js 26

Found by a tester of the fixes to the Go client. It is open, and release `160ee38` has it too.

**How it showed.** Node.js 26.10 fetched a streamed response of 1,100,000 bytes from the Go middleware over TLS. With gzip, or with a pause of 2 ms after each read, it got about 870,000 bytes and no error. With zstd it failed with "unexpected end of file". That happened in every run, with and without `fetcher`.

**Cause.** In undici 8.10.2, `onTrailers` removes the stream's listener for data, although a paused stream still has some. A handler's own trailer does the same with no middleware. The middleware adds a trailer to each stream, so it brings the fault to programs that had none.

**An unfinished attempt.** Over HTTP/2, both servers sent a stream's trailer only to callers that send `TE` or `Rove-Stream`. `fetcher`, which needs the trailer, held back its own requests' `trailers` event until the body was read.
The Node.js part passed its tests against a stand-in for undici. Time ran out before the Go tests, a run with the real `fetch` and a tester, so it was left out. It would also mark the callers of a gateway that asks for no trailer.

**Test.** `TestACallerOverHTTP2GetsNoTrailerUnlessItAsks` shows the trailer that a plain caller gets. No test shows the lost bytes, since those depend on the version of Node.js.
