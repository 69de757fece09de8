# A large form was refused although an outer limit allowed it

Found by a tester of the fixes to the clients. No release has it.

**How it showed.** An `http.MaxBytesHandler` outside the middleware allowed 50 MB. A caller with a client library posted a form of 11 MB, and `ParseForm` failed with "POST too large".

**Cause.** `ParseForm` lifts its limit of 10 MiB only if the body has the type of a `MaxBytesReader`. [The wrapper that passes a cancellation on](handler-cancelled-late.md) hid that type.

**Fix.** Such a body is wrapped in a `MaxBytesReader` again, with no limit of its own, so the outer limit and its error stay.

**Cost.** One more small allocation for such a request.

**Test.** `TestAnOuterLimitDecidesHowLargeAFormMayBe` failed without the fix.

**Rerun.** The form was parsed.
