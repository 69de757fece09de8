# A flush that was put off cut a gateway's download

Found by a tester of the clients.

**How it showed.** 20 of 20 downloads of 3 MiB failed through a reverse proxy under the middleware, inside a layer that can't flush.

**Cause.** The proxy's flush was put off, and its later `ErrNotSupported` was returned from a write.

**Fix.** That error is ignored for a flush that was put off. There is no cost.

**Test.** `TestAGatewayRelaysALongResponseUnderALayerThatCannotFlush` failed without the fix.

**Rerun.** All 20 were whole.
