# The size of a clock

**Problem.** Every message between services carries a clock. The choice of key-scoped clocks had been made on paper
(see what-a-verdict-means.md). This is the measurement, with 1,000 processes that come and go.

**Method.** `go run ./bench/clocks` replays the Kestrel workload (2,000 events/s, 1,000 live parcels) in emission order
through three clocks. Each process is replaced every 20 s, and each row is one such lifetime, of about 19,000 messages.
- Key-scoped: the client's real token, as text, with its checksum, hint, entity, key and a readable service name.
- Fleet-wide vector clock: a 6-byte process name and a varint for each count above zero. Nothing is pruned.
- Interval tree clock: only the event tree travels, packed in bits. The packing follows the paper's scheme from memory.
  It runs twice: with every stopping process handing its share to its successor, and with shares lost, as in crashes.

A test checks that the tree clocks give the vector clock's order. The fleet-wide clocks are counted in binary; a header
would add a third.

Bytes a message, mean (largest):

| processes so far | key-scoped | vector | tree, shares handed over | tree, shares lost |
|---|---|---|---|---|
| 1,913 | 62 (63) | 5,229 (11,433) | 787 (1,263) | 1,013 (2,189) |
| 2,932 | 62 (63) | 12,878 (18,285) | 1,282 (1,370) | 2,701 (3,662) |
| 3,921 | 62 (65) | 19,037 (25,271) | 1,365 (1,406) | 4,182 (5,133) |
| 4,930 | 63 (65) | 25,441 (31,995) | 1,396 (1,435) | 5,660 (6,589) |
| 5,903 | 63 (65) | 32,040 (39,060) | 1,431 (1,456) | 7,126 (8,066) |

**Result.** The token does not depend on the fleet. The best rival is 23 times larger, and needs a perfect handover at
every stop. Without that, the tree grows by about 1.5 bytes for each process that has ever run, and the vector by 6.7.

**Where key-scoped clocks lose.**
- Small fleets. With 20 processes (`-processes 20 -lifetimes 1`) the token is 59 bytes, the trees 39 and 55, the vector 200.
- Messages about many keys. A token grows by about 20 bytes a key, and a fleet-wide clock not at all. From these
  figures, the handed-over tree is smaller past about 70 parcels a message. Kestrel's messages are each about one.
- They record no order that passes only through messages about other keys.

`bench/clocks` is no longer in the tree. Commit `528fe4b7` has it.
