# An upload of stated length lost its edges

The Go client's author listed it as a limit, and a tester showed it. Every release had it.

**How it showed.** A Go caller stated a `Content-Length`, and its body's reader emitted between two parts. The handler read all, and its event was falsely violated in 20 of 20 calls, directly and through nginx and gateways.

**Cause.** `Transport` took a body of stated length for finished, unless it was an `io.PipeReader`.

**Fix.** The list is turned round. A body has a reference unless it is known to be made: memory, a regular file, or a body that net/http is receiving. A wrong guess now costs a question, where it cost an edge.
A reference on every upload would have cost files their `sendfile`, and made each request through a gateway depend on that gateway's notes.

**Cost.** A released server is unsure after an upload from any other kind of reader.

**Test.** `TestAnUploadOfStatedLengthCarriesWhatWasGainedInItsMaking`, and `TestAnUploadThatIsAlreadyMadeNeedsNoReference`.
