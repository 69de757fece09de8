# What the new mechanisms cost

Watermarks, observers, older copies, references and the gauge of the disk each add work, and none was measured with the others. Before any work on speed, the question was whether they had moved the figures.

`bb9736ec` and `4057691c` ran alternately, three times each, on one otherwise idle machine with 32 cores. The nodes shared 20 cores, or five when idle, and `rove load --live 20000` had the rest. Every verdict was checked.
That load makes no references, whose cost is in [cost-of-references](cost-of-references.md).

| run | `bb9736ec` | `4057691c` |
|---|---|---|
| 5 nodes at 33,000 events/s: µs of CPU an event | 114, 121, 119 | 120, 121, 116 |
| the same: p99 of a verdict, ms | 7.8, 7.3, 6.7 | 6.7, 7.2, 25.6 |
| 5 nodes at full speed, thousand events/s | 205, 167, 184 | 172, 178, 190 |
| 20 nodes at full speed | 434, 366, 433 | 427, 391, 418 |
| an idle node: thousandths of a core | 23, 35, 27 | 30, 35, 32 |
| an idle node: TCP segments a second | 55, 55, 57 | 121, 121, 116 |

The second run of `bb9736ec` waited 26 s for its virtual processors, and the others under 2 s. The p99 of 25.6 ms came with one verdict at 115 ms, and was not explained.

Under load the medians are within 4%, which three runs can't tell from noise. An idle node sends twice the packets, for the observers' beats and the rounds of watermarks.
It also syncs four times a second while it is the home of any deadline, which this run had none of. Both matter for a large idle fleet, and the beats and the rounds could share frames.
