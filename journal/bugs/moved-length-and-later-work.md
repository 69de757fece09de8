# A moved length harmed handlers that work on, and layers that change a body

Found by testers of the clients, and by the authors of the earlier fixes.

**How it showed.** A handler wrote all 2 MB of a stated length, and went on working. A Go caller cancelled its context after 1 s. A Node.js caller waited the whole 6 s for a Go handler. In a Node.js handler, `pipeline` rejected or never settled. Under a layer that shortened the body, a Go caller got an unexpected end.

**Cause.** The length was moved to make room for a trailer, but nothing took over its two jobs. It shows outer layers what they must remove if they change the body, and it ends the body while the handler goes on.

**A first fix that failed.** The callers gave up on the trailer by closing the connection, and a Go handler's context was shielded from that for 90 s. The shield caused three more bugs, and made a handler hear late of a caller that had really left. A Node.js caller could not count a compressed body, and still waited.

**Fix.** The origin now does both jobs, in both languages. The length moves below all layers, as the server is about to send the header, and only if it is still there. The origin writes the last chunk and the trailer itself, 1 s after the last byte. Go does so at once at a flush, where the caller's wait had also hidden a race with the handler's later events. The shield is gone, and so is the Node.js caller's copy of the response. A Go caller never closes a body to stop waiting, which over HTTP/2 had still cancelled the handler. If a layer buffers the whole response, its header gets the whole flow.

**Other ways.** These were weighed on paper. Never moving a length would mark every long download that is written in parts, which `160ee38` carried between Go clients. `Hijack` could end the body, but `Shutdown` would then not wait for the handler. A second request for the token would pass through the program's own layers, and might reach another server.

**Cost.** This needs unexported fields of net/http, and `_storeHeader` in Node.js. If a later version lacks one, the length stays and the caller is marked. So it was, until [a later fix](middleware-changes-odd-downloads.md), under a Go layer that streams with a header map of its own, or that keeps the next writer in no field. A caller's last read still waits up to 1 s for a handler that works on without a flush.

**Test.** These failed without the fix: `TestALayerMayShortenADownload`, `TestANodeCallerDoesNotWaitForAHandlerThatWorksOn`, the first four tests of `client/afterwork_test.go`, and the three of `clients/node/test/afterwork.test.ts` on a layer, a server's view and a corked body. `TestADownloadKeepsItsLengthAndOrderUnderALayer` checks that five kinds of layer lose nothing.

**Rerun.** On real processes the work finished, and the download took under a second.
