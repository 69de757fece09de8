# The interceptors broke streams of gogo's messages

Found by a tester of the clients.

**How it showed.** A server died on a message with a custom type, and a caller got an empty message with no error.

**Cause.** Since `160ee38`, older messages went through protobuf's reflection, which panics on gogo's field types. Their stand-in could be encoded only by Google's codec.

**Fix.** The stream's own codec encodes such a message, and the token is appended to the bytes. The stand-in has the methods that gogo's and vtprotobuf's codecs call. A receiver reads `XXX_unrecognized` directly.

**Test.** `TestGogoMessages` panicked without the fix. Its first two field types did not make the old code panic, so it has a cast type now.

**Rerun.** 0 of 18 streams failed.
