# A cancelled call followed its server

**Found by.** A tester of the connectors.

**How it showed.** A Python shop gave its call up with `asyncio.wait_for`, and shipped before the payment. All ten orders were satisfied.

**Cause.** Any status but an error counted as an answer. OpenTelemetry leaves a cancelled call's status unset.

**Fix.** A client's span from OpenTelemetry follows its server only with a response's code or the status `OK`. Otherwise the connector gives no edge, and `rove replay` leaves what follows inconclusive, unless it has `--awaited`.

**Cost.** Client spans that are made by hand need a code or a status.

**Other ways.** The first version asked this of all formats, and made all 1,000 traces of a public Jaeger sample inconclusive. Older tracers record only failures and have no unset status, so their spans are read as before.

**Test.** The random histories of `TestSampledLateAndLostSpansGiveNoWrongVerdict` now have cancellations. `TestACallFollowsItsServerOnlyIfItShowsAnAnswer` covers files.
