# Three forms of OTLP JSON were refused

**Found by** a tester of the files and commands (files-19). Tempo's second API, Java's logging exporter, and a collector's file with lines of metrics were "not from OTLP".

**Cause.** The reader knew only three wrappers.

**Fix.** It knows these too. Metrics and logs are skipped, and a note counts the logs, since a user may expect events from them.

**Test.** `TestOneSpanCountsOnceHoweverItIsSpeltOrExported` got the refusal for all three without the fix. The tester's script now holds, and so does its control.
