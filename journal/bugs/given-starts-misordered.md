# Node.js spans with a given start were misordered

**Found by** a second tester of the files. On an export of OpenTelemetry's SDK 2.12.2 in which some spans were given a `startTime`, 72 of 7,200 verdicts were sure and wrong. With no given starts none was. The SDK's Zipkin export of the same spans was refused for a timestamp with a fraction.

**Cause.** Given a start, the SDK cuts the span's end to the millisecond. The fix of files-1 allowed only for spans whose start is whole.

**Fix.** Whole ends count as a sign too, and all spans of such a process get the slack. A timestamp's fraction is dropped. Once the Zipkin export could be read, 65 verdicts were still wrong, because `"duration":0` was taken for a span with no end. Now only an absent duration is. The cost is a few more inconclusive keys in such processes.

**Test.** `TestCutEndsClaimNoOrderThatTheyCannotShow` and `TestZipkinTimesAsJavaScriptWritesThem` failed without the fix. Three fresh exports, two of them with given starts, had no wrong verdict in either format.
