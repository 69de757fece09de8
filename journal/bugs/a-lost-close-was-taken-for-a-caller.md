# A lost close was taken for a caller that waits

**Found** by a tester who recorded real nodes under faults. A machine stood still for 8 s with a put in its socket, and missed its caller's close. The caller put a stricter limit at another node. The machine woke before the close was sent again, and the old put became the newest version, in 12 of 12 trials. Resolutions were undone in the same way.

**Cause.** A node wrote a byte to its caller only if it had seen a close. To have seen none shows nothing.

**Fix.** A change builds only on what was read before its caller last acknowledged a byte, so every change now probes. The same mistake lay behind the probe too, where a node can also stand still:

- `--stop-marking`, `rules confirm`, a put's confirmation of its set and a declared restore named no base. They now carry `View.Losses` as it was before the probe, and the node and then the leader pass over them if it has changed. While the caller waits, they are tried again.
- `recover` has no leader to read a base from. Its time limit now begins before the probe, and so does that of a removal, a finalize, an announcement and the end of a drop filter. A removal already named a process that was read before the probe.

The last restore's id alone would not do as that base, since a recovery that keeps the leader begins a marking too. The view's index would not either, since it moves all the time.

**Cost.** Each change ends its connection, and takes one more round trip, or up to 40 ms if the caller delays its acknowledgement. The probe may now take 3 s in place of 1 s, since it no longer meets only callers that have closed. A proxy acknowledges for its caller, who needs `If-Match`.

**Tests.** `TestAChangeIsNotMadeIfItsCallersCloseWasLost` and `TestAWordThatComesLateIsNotTakenForOneAboutALaterRestore`.
