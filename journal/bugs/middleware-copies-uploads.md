# The middleware copied each message of a gRPC upload, and held up a failed one

Found by a tester of the fixes to the clients, with a connect-go server and a grpc-go caller. No release has these bugs.

**How it showed.** Eight gzipped messages of 60 KB, which the handler refused for their unpacked size, took the server from 22 MiB to 1 GiB. Fifty idle streams kept 576 MiB. After a plain 401 or a reset, `CloseSend` took 1 s and made 117 calls. `TestAHandlerUnderTheMiddlewareIsMarkedIfAPromisedCallDoesNotCome` failed in 15 of 2,000 runs.

**Cause.** To find a token, the middleware kept each whole message and unpacked it, and then kept that buffer. It holds the call ahead of a half-close unless the stream is there, and the caller stopped searching only at a gRPC trailer. It did not hold a call that got any 200, so one that overtook its stream was lost where every path has an answer.

**Fix.** A message is searched as its bytes pass. A caller whose send has met the stream's end makes no call. Only an answer in gRPC's content type spares the call its wait. The test's server now refuses unknown paths, as connect-go does.

**Cost.** Each message takes a goroutine while it is read.

**Test.** Both tests of `client/upload_test.go`, and `TestAnUploadWhoseSendHasFailedClosesAtOnce`, failed without the fix.

**Rerun.** The server peaked at 31 MiB, and the idle streams kept 2 MiB. That test passed 2,000 times.

**A later fix.** A caller whose sends had not failed still searched for 1 s, with 117 calls. Two fixes were weighed and not run. A server that answers for a stream that has ended would stop the search for its retry. A caller that asks gRPC for the header would take a trailer's token before its program has read it, and miss a reset after the header.

The caller now looks at gRPC's own state of the attempt, before the search and between its waves. That needs unexported fields, and a later interceptor that keeps the stream in a field. Without them it searches as before. `TestAnUploadThatWasRefusedUnnoticedClosesAtOnce` counted 117 calls without the fix, after a 401 and after a reset before or after the header, and counts none with it.
