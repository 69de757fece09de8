# A service in doubt did not tell its caller

Found by a tester of the clients (clients-11).

**How it showed.** A service read a part of a stream and answered with a flushed header or one huge write. 20 of 20 were violated.

**Cause.** An open header left the doubt out, and counted on the caller's own. The caller had none for the header, or for the first write.

**Fix.** Such a header says `Rove-Doubt`, and the caller is then in doubt from the header to the trailer. No bytes are exempt any more.

**Other ways.** A lossy token in the header would last for good, and so mark the caller of every relayed stream.

**Test.** `TestDoubtIsPassedOn`, whose header case had an empty past without the fix, and its twin in `clients/node/test/edges.test.ts`. The huge write had been mended after `160ee38`.

**Rerun.** 0 of 20 were violated.
