# The Go middleware changed how some downloads end, and marked others

Found by a tester of the clients, who compared downloads with those of a program with no middleware. The stream that never ended was found by the author of the fix, in the same way.

**How it showed.**

- An `io.Copy` past the stated length failed the caller, where net/http fills the length over plain HTTP/1.1.
- `http.Error` after a write failed the caller under a layer that buffers.
- A download that was flushed and never written ended well under chi's compression.
- Gorilla's compression inside the middleware failed over HTTP/2.
- A stream over HTTP/2 never ended under a layer with a header map of its own.
- The caller of a long download was marked under such a layer, or one that keeps the next writer in no field.

**Cause.** The middleware kept a status and a body, and later made up calls from them. So it added a `WriteHeader`, joined writes, lost deletions from the header, and offered a `ReadFrom` that the next writer lacked. Layers act on each of those. It announced a trailer over HTTP/2 too, where net/http never ends a stream whose announced trailer stays empty. It could reach net/http's writer only through the layers' fields, and only if they shared its header.

**Fix.** The middleware holds the handler's calls and its changes to the header, and replays them. It has `ReadFrom` if the next writer has, and leaves the bytes past a length to that one. It announces a trailer only over HTTP/1. If it runs on the connection's goroutine, it finds net/http's writer under any layer, if need be among the server's connections, and hands it the trailer itself.

**Other ways.** These were weighed on paper. To move the length above the layers, as `160ee38` did, breaks those that change the body. To guess from the stack that a write comes from a layer's `ReadFrom` misses a compressor that writes only when it is closed.

**Cost.** Each request over HTTP/1 reads its stack once. Under a layer that hides the next writer, a long download goes through the server's connections once. Over HTTP/2, or under a layer with no `ReadFrom`, a file of over 1 MiB is a stream, as in `160ee38`, so a caller that reads only a part of it is marked. That has since been [fixed for `ServeFile`](served-file-becomes-a-stream.md).

**Test.** In `client/transparency_test.go`, these failed without the fix: `TestACopyPastTheStatedLengthFillsIt`, `TestAnErrorAfterAWriteDropsTheLengthUnderALayerThatBuffers`, `TestADownloadThatIsOnlyFlushedFailsUnderCompression`, `TestALayerInsideTheMiddlewareMayCompressACopyOverHTTP2`, `TestALayerInsideTheMiddlewareMayCompressACopyUnderAnother`, `TestALayerGetsTheHandlersOwnCalls`, `TestAStreamEndsOverHTTP2UnderALayerWithItsOwnHeader` and `TestADownloadKeepsItsOrderUnderALayerThatHidesNetHTTP`.

**Rerun.** Thousands of random handlers ran with and without the middleware, inside and outside chi's, gorilla's and klauspost's compression and four other layers, over three protocols. The differences that remain have three causes. A held copy reaches an outer layer as writes, which gets round two mistakes in gorilla's `ReadFrom`. The header is not read between later writes, since another goroutine may be setting a trailer. The writer has `Flush` even if the next one does not.

**Still open.** A client library that can get no trailer, as behind nginx, would be marked for every long file that came as writes. So its handler gets `ReadFrom` in any case, and gorilla's compression still fails there under a layer that has none (`TestALayerMayCompressACopyForACallerThatTakesNoTrailer`). That program also fails with no middleware once the outer layer is taken away.
