# Three wrappers did not behave as what they wrapped

**Found by.** A tester of the clients.

**How it showed.** A streamed WSGI upload failed with `next` and with `io.TextIOWrapper`. Settings given to a session's adapter had no effect. Cancelling a future that derives from Java's `sendAsync` left the request open.

**Cause.** The upload had only four methods, each look-up made a new wrapper of the adapter that took the assignment, and the future was a plain one.

**Fix.** The upload is an `io.BufferedIOBase`, the wrapper passes assignments on, and a derived future cancels its request's.

**Cost.** None is known.

**Test.** clients/python/tests/test_harmless.py, and `cancellingADerivedFutureAbortsTheRequest`.
