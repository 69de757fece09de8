# A pump's clock is a span

**Problem.** A node dated a pump's records by the quickest frame so far, as if that had taken no time. Behind a link of 1.2 s, 20 of 20 answers passed that were 0.9 s late.

**Choice.** A frame was stamped before it came, which bounds the difference of the clocks on one side. It was also stamped after the line's 101, or after a roll that the pump has just answered, which bounds it on the other. An event states the latest time as its age, and the span as `Earlier`. Both bounds drift by one part in 5,000.

A span of over 50 ms would make timely answers `overdue`, so it starts a probe: a roll every 20 ms, for 400 ms or [until the pump answers](bugs/a-busy-programs-clock-was-never-narrowed.md). The drainer reads nothing meanwhile, for up to 5 s, unless an earlier probe has shown that the line is simply slow. A pump of format 6 has no stamp in its answer, and its next poll may be a tick away, which is why a probe repeats.

**Options that lost.**

- Halving the round trip, as NTP does. A link may be slow in one direction only, and then late answers still pass.
- Using the node's own clock for a pump with the same boot id. Machines that are restored from one snapshot share that id.
- Trusting no first poll, since a Node.js worker of format 6 stamps that before it connects. A worker that computes answers no roll, so its events would have no lower bound at all. Those workers stay wrong until their library is upgraded.
- A roll on a timer, to keep the span narrow. It would wake every idle program, and an old pump's answer has no stamp.
