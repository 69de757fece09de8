# A compressing layer outside the middleware broke long downloads

Found by a tester of the clients. It came with the move of a stated length to `Keep-Alive`, so no release has it.

**How it showed.** With gorilla's `CompressHandler` outside the middleware, 9 of 9 downloads of 2 MB ended too soon.

**Cause.** A moved length names the encoding that it counts, so that the caller ignores it if a layer has encoded the body since. This layer names its encoding before it calls the handler, so the caller gave the compressed body the plain length.

**Fix.** In both languages, the length is not moved if the response had an encoding when the middleware was entered. The outer layer deletes it, which makes room for the trailer.

A layer that shortens the body and names no encoding did the same harm. We tried to have the caller accept a short body whose trailer has come. That also accepted a download that its handler had cut short, in `TestHugeDocumentsKeepTheirLength`, which is worse than an error. So the length now [moves below all layers](moved-length-and-later-work.md), which replaces this fix.

**Test.** `TestALayerThatNamesItsEncodingFirstMayCompressADownload` and its twin in `clients/node/test/edges.test.ts` had the wrong length without the fix.

**Rerun.** 0 of 9 failed.
