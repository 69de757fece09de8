# Fields that were set after `WriteHeader` vanished under gin and echo

Found by a tester of the fixes to the clients, from another's lead. No release has it.

**How it showed.** A handler called `WriteHeader`, set `Location` and wrote its body. With gin outside, the field arrived, but not once the middleware was between the two.

**Cause.** Such layers send the header only with the body. The middleware fixed it at `WriteHeader`, as `net/http` does.

**Fix.** The fields that were set before the first write are passed on between the status and the body, so the outer layer decides as it would have. A late `Content-Length` and rove's own fields are left out, since the framing is fixed by then. A late deletion is not passed on.

**Cost.** One more comparison of the header, in a handler that calls `WriteHeader`.

**Test.** `TestALayerDecidesWhetherAFieldMayFollowTheStatus` had no location without the fix.

**Rerun.** The field arrived.
