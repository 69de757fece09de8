# A moved length harmed handlers that work on after their last byte

Found by a tester of the clients, as three bugs with one root. No release has them.

**How it showed.** A handler wrote all 2 MB of a stated length, and went on working. A Go caller cancelled its context after 1 s. A Node.js caller waited the whole 6 s for a Go handler. In a Node.js handler, `pipeline` rejected or never settled.

**Cause.** With its length moved, a response is not complete until its trailer. Go bounded that wait in the caller, by closing the connection. Node.js bounded it in the origin, by calling `end` behind the program's back.

**Fix.** A Node.js origin writes the last chunk and the trailer to the socket, and leaves the response for the handler to end. A Node.js caller gives up on the trailer too, half a second after such an origin would have sent it. Once a Go handler has filled a moved length, a closed connection cancels its context only after 90 s, which is how long Go's transport would have kept that connection.

**Other ways.** These were weighed on paper. Never moving a length would mark every long download that is written in parts. Draining the body in the background fails once the caller's context ends, as an `http.Client` with a timeout has it do.

**Cost.** Such a Go handler hears late of a caller that has really left, and of a cancelled `BaseContext`. Each HTTP/1.1 call from a client library takes one more context, and a goroutine at its end. Node.js copies each chunk of such a body, and does not bound the wait for a compressed one.

**Test.** `TestACallerThatHasItAllDoesNotCancelItsHandler` and both tests of `clients/node/test/afterwork.test.ts` failed without the fix. The handlers of `TestAnAnswerArrivesWhileItsHandlerGoesOn` now go on until the test ends, since the end of their request takes those 90 s.

**Rerun.** The work finished, the download took 1.6 s, and both pipelines resolved, on Node.js 20 and 26.

**Still open.** Two of those costs are known issues, with tests that are expected to fail. No fix was run for either. `fetch` shows only decompressed bytes, so a caller can't count a compressed length, and leaving that length in place would mark every such download. A closed connection does not say whether its caller has left or has only given up on the trailer. A handler with a deadline was [fixed later](bug-handler-with-a-deadline-cancelled.md).
