# Timing and judging a load without disturbing it

**Problem.** The main figure is a p99 of a few milliseconds, and every verdict has to be checked. The tool that does
both shares the machine with the nodes, so its own pauses and CPU end up in what it reports.

## Where the truth comes from

The oracle (`internal/oracle`) was written from the rule language's specification alone, before the monitor existed. It keeps whole
histories, computes each event's past as a set, and tries every assignment of events to terms. It has its own pattern
parser, and does arithmetic on exact fractions where the monitor has to be fast. It passed the 39 conformance cases on
its first run.

The specification leaves some things open, and the oracle had to choose. A trigger that is not ready is `missing_event`
even if its guard is unknown. A drop notice ends the triggers that wait for that event at once, so the result
depends on arrival order. Of several causes for the `*` verdict, a drop or conflict goes first, then an unknown, then a gap.

Weighed on paper:

| option | why not |
|---|---|
| Trust what the generator planted | A generator bug and a monitor bug could agree. The planted flaws are compared with the oracle in a test instead |
| Run the oracle as parcels are made | Its CPU and garbage fall in the measured window |
| Compute all truths first | At full speed nobody knows how many parcels there will be |

So a parcel is a pure function of the seed and its number. During a run the subscriber only appends 32 bytes with no
pointer for each verdict. Afterwards every parcel is made again and judged. The same property lets several load
machines each take a share of the parcels with nothing to exchange but histograms.

A checker that finds nothing proves little, so a test puts a proxy before a real node that flips, drops, doubles and
spoils one verdict each, and demands exactly those four findings.

## Late events through a real client library

About 1% of good parcels must look wrong in arrival order. For a file that is a delay on each line. It can't be done
that way with the library: an event is stamped as it is sent, and its successor needs the token, so `Emit` calls
are always in causal order.

Forging tokens for events not yet emitted would have left the real path untested (weighed on paper). Instead two
processes sit behind a relay that holds their bytes for 80 ms, 1% of parcels use one, and the next step follows within
40 ms. On 500,000 parcels, a separately written arrival-order checker found 4,874 false alarms among 495,082 good
parcels, 0.98%. An event on that link counts as due at the link's end; otherwise the p99 would be the link's delay.

## Pacing and cost

Figures are from a shared 32-core virtual machine, one run each.

| | |
|---|---|
| Making one event, with 80,000 live parcels in the schedule | 0.86 µs, no allocation but a parcel's key |
| Dry run at full speed, four goroutines | 6.7 million events/s |
| Lateness at 33,000 events/s, quiet machine | p50 0.19 ms, p99 0.28 ms, most 0.6 ms |
| The same with five nodes and other work running | p99 0.4 to 1.5 ms |
| Generator's CPU an event | 0.5 to 0.7 µs at full speed; 8 to 10 µs at 33,000/s |

The generator wakes every 250 µs with `nanosleep`, since Go's timers round up to a millisecond in an idle process.
Those wake-ups make it over ten times dearer at a fixed rate than at full speed, which is why the benchmark subtracts
a dry run of the same load and not a constant. Lateness is reported, and is never taken out of the latencies.

## A wrong guess

With 1,000 clients, full speed cost the nodes 40 µs an event, against 20 µs for batches by machine. The guess was
that 1,000 connections can't fill batches, and that 20 would. With 20 it was 44 µs. Printing each client's backlog
showed why: the busiest one held 32,000 of the window's 32,768 events while each node had under 1,000 waiting. A node
then let a stream have 512 KiB unanswered, which at 20 ms to an acknowledgement is about 35,000 events/s. A closed
window measures its slowest sender. The sampled acknowledgement times had hidden it, since that client was not sampled.
