# Events in Zipkin's format lost their names

**Found by.** A tester of the engine, as a lead. A reviewer showed it with OpenTelemetry's exporter for Go.

**How it showed.** A span's event `refund` with an attribute became the type `refund: {"amount":5}`, so a rule that forbids `refund` was satisfied.

**Cause.** An annotation is only text, and was taken for the name. The exporters pack the attributes into it: Go as above, Java as `"refund":{…}`, Python as `{"refund": {…}}`, and the collector as `refund|{…}|0`.

**Fix.** All four are unpacked. Java escapes nothing, so a stack trace is no JSON, and its attributes are read by their quotes. If it is not clear where one ends, the trace counts as lacking a part, as it does if the collector's count of dropped attributes is above 0.
Two events of one name and time, which now differ only in their attributes, both survive the merging of a span's parts.

**Cost.** A rule that named the packed text must name the event.

**Test.** `TestAnEventThatWasPackedIntoAnAnnotationKeepsItsName` failed without the fix. The Go exporter's output now gives the violation. The other three forms were read from their sources, and those exporters were not run.
