# A full node was no hub, and three more faults of the ferry

Four tests of [the ferry](../ferry.md) had been weakened after they failed. With their old limits back, they showed these faults. All figures are simulated.

## A node that was full never became a hub

48 one-core nodes, whose packets take 100 µs, were offered 100,000 events/s. A table of frames, appeals and hubs for each 40 ms showed that all were full after 120 ms, and hubs only after 500 to 680.
At 300,000 events/s none ever became one, and they carried 45,000. A hub was a node that handled 2,000 frames a second, and a full node handles fewer the further it falls behind.

| change, each on top of the last | p99 if senders wait, ms | if they don't |
|---|---|---|
| before | 233 | 277 |
| four frames in each iteration make a hub too | 186 | 282 |
| its round is three of its iterations, up to 24 ms, and the median follows quickly | 216 | 269 |
| carriers leave once all frames have come | 223 | 262 |
| frames are counted in every tick, and not every second one | 132 | 162 |
| grants move the median too | 148 | 158 |
| **a round is two iterations** | **100** | **106** |
| without leaving early, and with the fixes below | 107 | 111 |

The second row explains why an earlier try of the same idea failed. Rounds of 3 ms, for nodes whose iterations took 10, gave each frame a carrier of its own. At 300,000 events/s that carried 10,000.
With the third row it carried about 280,000 by the end of the run.

Appeals were a quarter of all frames while the median crept up by a 32nd for each commit. It now rises by a quarter for each further leader, once six in a row have taken twice as long. One sick leader can't cause that.

Leaving early gained 3 to 12 ms, and was taken out. A lone hub's carrier took the frames of many homes for those of all rows.

## Both copies of a frame went to one carrier

An express frame goes in two rounds in a row. If the first copy missed its carrier, it was passed to the next, which had the second. If that one was dead, a verdict took 700 ms.
A missed copy now skips a round. A hub also stops using a carrier that loses its echo, as it did with [relays](../relays.md).

## A chain of nudges broke

A verdict's host nudged the host of the event before. That event had been committed, but waited in its monitor for a third, which a dead carrier had lost. Nobody nudged the third host, and the verdict took 72 to 172 ms.
A patient event that lacks its past now nudges too. In ten runs the slowest verdict then took 6.5 ms. The branch of a join that its token does not name can still wait for the ferry.

## A body got less far at its second try

`TestBodyGetsFurtherWithEachTry` failed under four of six other random streams. A host remembered only results that had taken a second. The second try waited behind the kept rest of the first, so its quick first lines were refused this time.
A large body now keeps its quick results, and they are remembered once any of its events must be tried again. That costs a hash for each posted event. Ten streams pass.
