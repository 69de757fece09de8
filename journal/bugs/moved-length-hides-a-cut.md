# A moved length corrupted some downloads, and hid that others were cut short

Found by a tester of the fixes to the clients, who compared 840 downloads with those of a program with no middleware.

**How it showed.** Under klauspost's gzhttp, a handler that flushed before its first byte sent raw bytes as gzip. A download that its handler cut short ended well for Node's `fetch` and behind a `ReverseProxy`. A handler that hijacked its connection broke the body.

**Cause.** To move the length at such a flush, the middleware made an empty write, which that layer took for the body's start. It aborted a short body only if the length had moved by the handler's end, and by a panic, which an outer layer may recover. A hijacker wrote raw bytes between chunks.

**Fix.** A spare byte in net/http's buffer makes every flush pass the place where the length moves. A short body keeps its length or gets no last chunk, so net/http closes the connection. A hijacked connection sends the rest of the body as chunks. A layer that still holds the header at the handler's end gets the whole flow in it, so its 304 carries that too.

**Cost.** After a moved length, `Hijack` returns a wrapper of the connection, and the caller is marked. So is the caller of a body that is cut short.

**Test.** The last four tests of `client/layers_test.go` failed without the fix.

**Rerun.** On real processes, all four downloads ended as they do with no middleware.

**Later.** The middleware also took an answer for sent that net/http [keeps back](answer-that-net-http-keeps-back.md).
