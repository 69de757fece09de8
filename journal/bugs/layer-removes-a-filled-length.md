# An event after the last write was lost under compression behind nginx

Found by a tester of the fixes to the Go client. The fix below has since been [narrowed](gate-holds-long-bodies.md).

**How it showed.** Under an outer gzip layer, a handler filled a stated length of 220 KB and then emitted. Its caller behind nginx did not follow the event, which gives a false violation.

**Cause.** The header left as whole once the length was filled. But the layer had removed the length, so the body ended only with the handler, and nginx takes no trailer.

**Fix.** For a caller that can get no trailer, a gate below all layers sees whether the length has arrived. If not, it holds the body until a flush or the handler's end, so that later events are added to the header. After 1 s the response leaves as a stream.

**Other ways.** These were weighed on paper. To hold the response above the layers would delay callers under every layer that leaves the length. To call it a stream at once would mark each long compressed download behind nginx.

**Cost.** Up to 64 MiB of the compressed body is held. If the handler works on for over 1 s, its caller is marked.

**Test.** All cases of `TestACallerBehindAProxyFollowsAHandlerWhoseLengthALayerRemoves`, and `TestAHandlerUnderALayerMayWaitForACallerThatTakesNoTrailer`, failed without the fix. `TestALayerThatRemovesTheLengthMayFlush` guards the other side.

**Still open.** An event after a flush of the last byte, or after the copy of a file of over 1 MiB, is still lost. The header has to leave by then, and a mark would hit handlers that emit nothing more. `TestACallerBehindAProxyFollowsAHandlerWhoseCompressedBodyHasLeft` shows the first. Nothing was tried for a proxy that speaks HTTP/2 to the handler and drops trailers.
