# Taking order from traces

**Problem.** Many teams have traces and no events. A span has two timestamps and a parent, and the timestamps lie across
machines: in one of Zipkin's samples a server starts 65 ms before its client. Too much order hides races, and too little gives false violations.

**Options**, weighed on paper:

- Sort by time. Wrong under skew.
- Parents alone, with one event for a span. Never too much, but "ship after the charge has ended" is then violated in every trace, since the two are siblings.
- Order everything in a process by its clock. That orders the work of unrelated threads, and hides `a || b`.
- **Chosen: a start and an end for each span, ordered by parents, links, answers to calls, and a span's own clock among its local children.**

A server or consumer is never taken for local, even with its parent's service name, since it may be another replica.

An answer orders the server's end before the client's, but not if the client failed [with no refusal](bugs/refused-call-loses-edge.md), since it may have timed out. A server span that lasts longer than its client's
must have gone on after the answer, so only its start counts. Durations need no common clock. A server that goes on
briefly after its answer can't be told from one that does not.

**A wrong guess.** A table with no kinds at first got only a note that calls were not known to be waited for. On the Online Boutique traces, "the
payment service finishes before shipping starts" was then violated in 18 of 18 checkouts, and it holds in all 18 once calls are waited for. Such a table now needs `--calls`. The JSON formats kept the note for a while, since there a span with no
kind is by convention not a remote call. But a note stops no false verdict, so they are now refused too, as are siblings whose parent names no process. None of the public JSON samples has either.

**Missing spans.** A missing parent may have been the link between any two others. The key gets a drop notice that all its events follow, so it is
inconclusive at once, on a cluster too. Refusing the file would let one broken trace block thousands.

**Sources.** One source for each span would pass a key's limit of 1,000 in a long trace. Events continue a chain of their process where one is free. The chains are the hosts of vector
clocks, so the projection built for clock logs also gives `--case` the order that runs through other spans and traces.

The formats are read with `encoding/json` into structs of the fields that we need. OTLP's generated types were not tried, since its JSON writes ids in hexadecimal where protobuf's expects base64.

**Results**, one run each on a busy machine:

| traces | spans | replay, s | check, s | rule |
|---|---|---|---|---|
| hotel reservation, Jaeger | 11,000 | 0.61 | 0.07 | `rate` starts after the `geo` server has ended: 1,000 of 1,000 |
| Online Boutique, CSV | 22,969 | 1.16 | 0.08 | 18 of 18 |
| Zipkin's Kafka sample | 28 | 0.04 | 0.04 | a consumer follows a producer: 6 of 7, as its parents say |

No real OTLP export was at hand, so that reader is tested only on files that we wrote.
