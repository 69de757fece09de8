# A failed loop left a stream locked, and two correct uses are marked

**Found** by a tester of the fixes for `pipeTo` and for gRPC servers with no interceptors.

**How it showed.** In Node.js, a `for await` over a transform behind `pipeTo` threw the stream's error, and the stream then stayed locked, which it does not without rove.

**Cause.** The iterator that reads one chunk ahead released its reader only at the end, or on `return`, and a loop calls neither after an error.

**Fix.** It also releases the reader when a read fails. That has no cost.

**Test.** "a loop that a stream's error ends unlocks the stream" in `clients/node/test/edges.test.ts` failed without the fix.

An emit in a transform's `flush` was marked too, which [has been fixed](node-whole-readers-marked.md).

So was the handler of an upload with a compressor other than gzip, which [has been fixed in part](unknown-compressor-marks-an-upload.md).
