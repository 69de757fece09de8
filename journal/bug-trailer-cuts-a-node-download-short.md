# A trailer over HTTP/2 cuts a download short in Node.js 26

Found by a tester of the fixes to the Go client. It is open, and release `160ee38` has it too.

**How it showed.** Node.js 26.10 fetched a streamed response of 1,100,000 bytes from the Go middleware over TLS. With gzip, or with a pause of 2 ms after each read, it got about 870,000 bytes and no error. With zstd it failed with "unexpected end of file". That happened in every run, with and without `fetcher`.

**Cause.** In undici 8.10.2, `onTrailers` removes the stream's listener for data, although a paused stream still has some. A handler's own trailer does the same with no middleware. The middleware adds a trailer to each stream, so it brings the fault to programs that had none.

**Other ways.** Nothing was tried. To send the trailer only to callers that ask for one would spare a plain `fetch`, but not `fetcher`, which needs it.

**Test.** `TestACallerOverHTTP2GetsNoTrailerUnlessItAsks` shows the trailer that a plain caller gets. No test shows the lost bytes, since those depend on the version of Node.js.
