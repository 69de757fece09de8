# A small host

## The problem

Among 500 machines with 3,000 rules, a node with no shards took 114 MiB, where the goal is 64. On one machine, with 200 events a second of its own, it took 97.

| part | MiB |
|---|---|
| the program's file, of 50 without cgo | 37 |
| the compiled rules | 8.5 |
| all else that is live: buffers of the pollers and the logs, the command line's grammar, and packages' own variables | 7 |
| the runtime's tables and stacks | 8 |
| garbage, gaps in the heap's spans, and huge pages | 37 |

We had expected the rules, the view and the peers' buffers to be most of it. They are a tenth. The kernel maps far more of the file than is used, since it maps a whole folio at each fault.
The gaps come from compiling: that allocates 48 MB, and the sixth that stays pins every page that the garbage had spread over.

## What each change gained

These are single runs of 20 s.

| | heap and runtime, MiB | file | in all |
|---|---|---|---|
| `12a2a419` | 60 | 37 | 97 |
| a budget of 64 MiB in place of 128, and no huge pages | 34 to 39 | 23 | 57 to 61 |
| and a burst gets 12 MiB for garbage in place of 36 | 33 to 34 | 22 | 55 to 56 |

The budget needed no new mechanism. The [runtime's limit](keeping-the-memory-budget.md) already gives free pages back and unmaps the file when memory is short, and yields to what is live.
A host's caches for monitors and waiting events are now half as large, at 4 and 8 MiB.

**Compiling only the entities that get events** would save 8 MiB more and 0.2 s at a start. It was not built: a host tells its clients the deciding types of all entities, and that takes most of the work.
A node with 3,000 rules is ready in 0.3 to 0.4 s on one core, against 0.2 to 0.4 with four. So the seconds that [457 nodes took to join](where-the-time-goes.md) were not for their rules.

## CPU

That host takes about 31 millicores on a busy machine, beside three holders. Two fifths are its 500 wake-ups a second, of which 100 are Go's monitor thread.
To give the processor up between waves would let that thread sleep, but each read of a ring wakes it again, and it then naps many times. We estimate no gain, and did not try.

## Metrics

With 3,000 rules a holder has 19,000 series, and a scrape took 128 ms on a busy machine. Prometheus's library made a dozen objects for each, and then checked and sorted them.
The node now appends the text itself. A new process's first scrape took 51 ms, and later ones about 10 ms of CPU. The library still reads Go's and the process's own figures.
