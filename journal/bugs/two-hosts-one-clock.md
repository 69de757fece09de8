# Spans of two hosts were ordered by their clocks

**Found by** a tester of the files and commands (files-10, and a lead). Zipkin spans of one service with no address were taken for one process although their tags named different hosts, which hid a race.

**Cause.** The process was named by the endpoint alone. In OTLP, spans with no resource all had one process too.

**Fix.** The tags that name an instance are part of the process. Spans with no resource have none, and so get the refusal that names `--partial`.

**Test.** `TestHostsThatOnlyTagsTellApartShareNoClock` failed for both without the fix. The tester's script now holds, and so does its control.
