# A served file's header left though its caller would wait for the handler

Found by a tester of the fixes to the Go client.

**How it showed.** A handler emitted after `ServeFileFS` of over 1 MiB, and a caller that read to the end got a false violation. It had asked for two ranges under a layer with no `ReadFrom`, or was behind a proxy that speaks HTTP/2 to a compressing server and drops trailers.

**Cause.** The header [left as whole at the first write](served-file-becomes-a-stream.md), yet both bodies end only with their handler. net/http keeps the last boundary back, and compression removes the length.

**Fix.** Several ranges, and a file under any outer layer over HTTP/2, are streams again. Nothing else was tried.

**Cost.** A caller that reads only a part of those, or gets no trailer, is marked.

**Test.** `TestACallerOfSeveralRangesFollowsItsHandler` and `TestALongCompressedFileMarksItsCallerIfAProxyDropsTheTrailerOfHTTP2` failed without the fix.

**Still open.** Behind such a proxy, an event after a shorter compressed body is lost, as it was before (`TestACallerFollowsACompressedAnswerIfAProxyDropsTheTrailerOfHTTP2`).
