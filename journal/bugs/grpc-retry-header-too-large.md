# A gRPC retry failed because it carried two full tokens

Found by a tester of the fixes to the clients. No release has it.

**How it showed.** A flow had 200 keys before an upload and 200 more before `CloseSend`. The first attempt failed, and the server took 8 KiB of metadata. 10 of 10 retries failed with `INTERNAL`.

**Cause.** A retry [repeats the half-close's token](grpc-retry-loses-half-close.md) beside the request's own, and each could have 7,000 bytes.

**Fix.** The repeated token gets the room of a reply's, less the request's own token. It is written only when there is a retry.

**Cost.** Keys that do not fit are marked in such a retry. A `HeaderBytes` that the program has set still bounds each token alone.

**Test.** `TestARetrysTwoTokensFitWhereOneDoes` got that error without the fix.

**Rerun.** All 10 uploads went through, and none was violated.
