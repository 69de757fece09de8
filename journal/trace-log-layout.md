# The trace log's layout

**Problem.** Every raw event is kept at its node, though almost none is ever read. Appending must cost next to nothing
and never wait, and yet one key must be found in 512 MiB.

**Options**, weighed on paper. A key-value store costs microseconds an event. A map in memory grows with the keys.
A sorted index for each segment costs a sort at every seal. **Chosen:** an unsorted list of (hash, offset) for each
8 MiB segment, which a search reads in full: 8 bytes an event, about 7 MB for a full log.

**Measured**, with events of about 560 bytes in batches of 50: `Append` takes 76 ns an event, and all work with
checksums and writes 0.42 µs of CPU. `Find` in a full log takes 1.9 ms with the indexes in the page cache.

**The journal shares the disk.** The log is written in pieces of 256 KiB with `O_DIRECT`, so that the kernel has no
dirty pages to write in a burst. I expected a clear gain in the journal's tail and could not show one. On a
very busy machine, the p99 of a sync was 1.9 ms with no trace log, 1.7 ms beside 33,000 events/s written directly, and 1.9 ms through
the page cache. Those runs took 12 s, which is less than the kernel's usual 30 s before write-back.

**Costs.** A killed process loses up to half a second of trace. Each flush is padded to 4 KiB, so a trickle of
events can use up to 8 KiB a second.
