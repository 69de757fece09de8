# What a library costs at low rates

**Problem.** Most services emit 25 to 500 events a second, from a process that is otherwise asleep. An event then costs mostly wake-ups and cold caches, which a load from one warm process hides. The aim was a quarter of `5a0151f3`'s CPU.

`go run ./bench/quiet -for 5s` ran three times for each commit, in turn, on 32 quiet cores. Each program lives beside a node, and gets one new key at a time. These are µs of its own CPU for an event.

| library | commit | 25/s | 100/s | 500/s |
|---|---|---|---|---|
| Go | `5a0151f3` | 208, 188, 220 | 133, 149, 135 | 325, 314, 319 |
| | `af28de6d` | 456, 539, 482 | 125, 132, 130 | 43, 41, 43 |
| Python | `5a0151f3` | 589, 529, 593 | 417, 443, 431 | 312, 294, 269 |
| | `af28de6d` | 300, 339, 303 | 177, 212, 201 | 128, 115, 126 |
| Node.js | `5a0151f3` | 324, 309, 428 | 313, 93, 95 | 205, 198, 122 |
| | `af28de6d` | 191, 202, 187 | 71, 96, 17 | 83, 116, 89 |

**Only Go at 500/s meets the aim, and Go at 25/s costs over twice as much as before.** Node.js's figures are differences of noisy sums.
Java's runs were void, since the benchmark then added up living threads, and its compilers' threads end. On a busy machine it later took 310 to 316 µs at 25/s against 1,400 to 3,800, and 101 to 121 at 500/s against 174 to 339.
At 100/s it took 1,300 to 1,600 against 560 to 850. That is over a second of CPU in one run of 8 s, which we guess is compilation, and did not trace.

[Lending a ring](lending-a-ring.md) later took Go to about 40 µs at 25/s.

## The bottlenecks

- **Go** wakes its runtime for a timer at each beat, which takes a poll in whole milliseconds, a spinning thread and the system monitor. An event used to leave while the thread that emitted it was still awake.
- **Python** takes 35 µs when it is warm, in 170 calls of which none has over 5%. The rest is cold caches and four ticks a second. Only compiled code would change that.
- **Node.js** makes one write for each event, and also ticks.

## What was tried

These ran side by side on a busy machine, where two runs of one build differ by a tenth or more.

| change | effect | outcome |
|---|---|---|
| A drainer in a node hears its ring's bell only while it sleeps. | Node.js rings with every record. At 500/s its nodes took 172 µs an event in place of 258, in one run each. | Kept. It replaced the pause between two looks at the bells. |
| On the beat, a drainer looks again if it found any event. | Go at 25/s took 557 and 618, against 674 and 712. No gain showed at higher rates. | Kept. |
| An event that follows a quiet beat [leaves at once](libraries-at-low-rates.patch). | Go at 25/s took 330 and 381. | Not kept: [a timer of the kernel's](beat.md#drainers) gains about half as much at no cost to the node. Each such event wakes its node between two beats, and that cost was not measured among many senders. |
| A node drains Go's ring too. | Not built. The nodes took 170 to 180 µs an event for Python's ring at 500/s, and 140 for Go's stream. | At 100/s and above it would mostly move the cost to the nodes. Go would also lose its early second node, which needs a timer for each batch. |

**A wrong turn.** The Go program first read its input with a blocking call, which made the runtime take its processor back at each timer. That doubled its figures, and no server does it.

## The size of the libraries

Python, Node.js and Java have 16,862 lines, where the aim was 16,000. The fixes of lost data and wrong verdicts added 256.
What could go is each a promise: Python's wait at `SIGTERM` with no drainer, the filters of drops and of forgotten keys, adoption, and baggage. The return to a first node could move to the nodes, but is only some 60 lines.
