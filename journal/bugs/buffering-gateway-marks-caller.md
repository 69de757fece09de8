# A gateway that had read a whole stream marked its caller

Found by a tester of the clients (clients-23).

**How it showed.** 20 of 20 gave inconclusive. A later tester found the same for a Node.js gateway that pipes a stream of a stated length.

**Cause.** The copied `open` went on with no `end`. In the later case, the last bytes filled the gateway's length just before the trailer came, so its header left with the doubt.

**Fix.** The first was mended after `160ee38`: a copied field is dropped if the flow took that stream. Now a Node.js response that is whole also goes on waiting, for up to 1 s, while its flow is in doubt.

**Test.** In `clients/node/test/edges.test.ts`, "a gateway that reads it all" fails on the sources of `160ee38`, and "a gateway's last bytes wait for the trailer behind them" failed without the second fix.

**Rerun.** 20 of 20 were satisfied, in each script.
