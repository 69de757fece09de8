# Live spans

`rove replay` waits for the end of a file, and takes what a trace does not show for something that did not happen. The same spans cut into three files gave 16 false violations. A live stream is always cut.

## Every event is unsure

Exporters drop spans in silence, and no span counts its children. So a connector records only edges, and marks each event unsure. The engine then gives just the verdicts that no further event or edge could change.

## Where a trace comes together

| option | result |
|---|---|
| Hold a trace, and then send its events with their edges | The export is answered before anything is stored. A span that comes again later has other edges, which is a conflict. Attributes must travel to the holder. |
| Store a note for each span | Connectors would keep nothing, but every span would cost a commit and stay for `--retain-idle`, and siblings could not be ordered. |
| Gather skeletons at the leader of the trace's shard | It needs no list of peers, but puts new messages and memory in every node. |
| **Send each event at once with a reference, and let a connector answer for it** | The event follows from its span alone, so an export waits for acknowledgements and may be repeated. The nodes did not change. |

Only the last was built. A link to another trace is one more reference in the answer, so peers never ask each other anything. A peer that dies takes only edges with it.

## Which edges

`replay.LiveOrder` uses the graph of files, less four guesses:

- A client's end follows its server's only for a service in `sync`. The server may have answered early, or a proxy may have tried another whose span is missing.
- A link orders only the end, since it may have been added on the way. A span that processes messages is the exception.
- Equal times order nothing, and one span on a whole millisecond is enough to doubt its clock.
- A resource that names no instance shares no clock.

## The check

Random histories have six processes with skewed, cut and coarse clocks, timeouts, retries, early answers, detached tasks and queues. The oracle judges their true order by 15 rules of every kind. Their spans are then sampled, lost, repeated, shuffled, answered too early and forgotten.

| histories | `sync` lists | edges | false | verdicts | decided | wrong |
|---|---|---|---|---|---|---|
| 50,000 | the right service | 511,037 | 0 | 1,917,910 | 235,105 | 0 |
| 1,000 | a sloppy one too | 10,189 | 126 | 37,767 | 4,560 | 47 |

The second row is the planted bug, and is what the rule for files would have given. It is why `sync` is empty by default.

## Cost

`BenchmarkSpans` sends 300,000 spans, of which a fifth give events. The connector took 22,000 for each second of CPU, and 27,000 once `values.text` stopped decoding absent attributes, in one run each on a busy machine.
The rest is spread thin: decoding and the maps of attributes take under half of a request, and the mapping over a third. A decoder of its own would save some of that, but would know OTLP a second time.

A client library's event can't follow a span, so a rule that requires a span's event before one is violated. Nothing enforces the manual's advice to keep them in separate entities. A field in the rules that makes a whole entity unsure would.
