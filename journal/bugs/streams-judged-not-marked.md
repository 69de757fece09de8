# Streams with no trailer were judged

Found by a tester of the clients (clients-10).

**How it showed.** 40 of 40 were violated: behind a gateway that dropped the trailer, with no bytes, after one huge write, and through a clone. A later tester got 20 of 20 from a gateway that had read any other stream before.

**Cause.** A Go caller doubted only after bytes past `Rove-Written`, though a stream's end is news too. A gateway ended a relayed stream itself if one bit of its flow said that it had taken some stream. Clones and the simplest gateway were mended after `160ee38`.

**Fix.** Any read of a stream, its end included, raises the doubt, and `Rove-Written` is gone. A first write of up to 64 MiB is held instead. The wrapper names each stream in the header that it returns, and the middleware vouches only for a name that its flow holds.

**Cost.** A large first write is copied.

**Test.** `TestWholeAnswersAreCarriedOrMarked` had an empty past in three cases without the fix. "a gateway that drops the trailer, after another stream" in `clients/node/test/edges.test.ts` failed too. The test of a clone in `crossings.test.ts` fails on `160ee38`.

**Rerun.** 0 of 40 were violated, and 0 of 20 in the later script.
