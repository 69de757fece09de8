# The Go middleware changes how four kinds of download end, and marks a fifth

These bugs are open, and no fix was tried, for lack of time. A tester of the clients found them by comparing downloads with those of a program with no middleware. The causes come from reading the code. The tests are in `client/transparency_test.go`, and they imitate the layers of chi and gorilla.

**A copy past the stated length fails the caller.** Over plain HTTP/1.1, net/http's `ReadFrom` sends all the bytes, so the caller gets the whole length. The middleware turns the copy into writes, and the one that passes the length is refused (`TestACopyPastTheStatedLengthFillsIt`).

**`http.Error` after a write fails the caller under a layer that buffers.** It deletes the length, but the middleware passes on no deletion once the answer has begun (`TestAnErrorAfterAWriteDropsTheLengthUnderALayerThatBuffers`).

**A download that is flushed and never written ends well under chi's compression.** The middleware calls `WriteHeader` before that flush, so the layer deletes the length that would have shown the cut (`TestADownloadThatIsOnlyFlushedFailsUnderCompression`).

**Gorilla's compression inside the middleware fails over HTTP/2.** The middleware has a `ReadFrom`, which net/http lacks there. So the layer offers its own, which leaves the uncompressed length unless the handler has called `WriteHeader` (`TestALayerInsideTheMiddlewareMayCompressACopyOverHTTP2`).

**Some layers mark the caller of a long download.** If one streams with a header map of its own, or keeps the next writer in no field, the length can't move to make room for a trailer (`TestADownloadKeepsItsOrderUnderALayerThatHidesNetHTTP`).
