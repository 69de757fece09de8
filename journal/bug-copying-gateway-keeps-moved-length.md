# A gateway that copies every field keeps a moved length

Found by a second tester of the clients. It is what is left of [clients-4](bug-moved-length-breaks-download.md).

**How it showed.** A Node.js gateway copied all fields both ways, dropped `Content-Length` and shortened a page of 2 MiB. 10 of 10 Go callers got `unexpected EOF`.

**Cause.** The length moves to `Keep-Alive`, which HTTP tells a proxy to drop. This gateway passes it on.

**Fix.** **None: it is still open.** Three ways were weighed on paper, and none was built. The caller can't forgive a short body, since an origin that dies behind such a gateway looks the same. The origin could move the length only if the caller's port is the one that it sees, but that marks every long answer behind NAT or a TCP proxy. Never moving it marks them all.

**Test.** `TestAGatewayThatCopiesEveryFieldMayRewriteALongResponse` is marked as a known bug. `TestCrossingsBetweenLanguages` had come to allow an unknown length behind a proxy at every size. It now allows that only past 1 MiB, where the length has to move.

**Rerun.** 10 of 10 still failed.
