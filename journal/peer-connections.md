# Peer connections

**Problem.** In a large cluster a frame seldom has company, so its cost is system calls and wake-ups. A node also
holds up to a thousand connections, and must notice a dead peer at once without accusing a live one.

These choices were weighed on paper; only the result was measured.

- **Write on the sender's goroutine.** A writer goroutine for each peer would add a wake-up to every frame. The first version
  tried a non-blocking write at once, under TLS too, and left only the overflow to a goroutine.
- **One connection for both directions.** If both ends dial at once, both send on the one that the lower address dialled, and
  keep reading the other. Refusing the second in the handshake would stall whenever one end holds a connection that the other has lost.
  A second one takes heartbeats [round large states](large-states.md#moving-whole-states).
- **A reset is checked by dialling again.** A live peer also resets connections, when a queue overflows or data
  goes unacknowledged. Only a refused or reset dial reports a peer as unreachable, at the cost of one round trip.
- **Give up on unacknowledged data after 2 s.** TCP retransmits after 0.2, 0.6 and 1.4 s, and then not until 3 s.
  Short dials take over before that long gap.
- **TLS records of 4 KiB**, since Go's TLS keeps a buffer as large as the largest record that it has read.

That first version, with a reading goroutine for each connection, on loopback with 200-byte frames and two cores:

| | plain | TLS |
|---|---|---|
| round trip | 50 µs | 63 µs |
| its CPU, both ends | 57 µs | 67 µs |
| heap and stack of an idle end | 7.9 kB | 21.9 kB |

Reading has since moved to the core's thread: see `one-thread-reads-the-sockets.md`. The other choices stand.
