# State has owners

## The problem

`Monitor` had 558 methods in 79 files, and a shard's `home` 312. Any of them could change any field. The functions were short, but no mechanism could be read or tested by itself,
and a scratch buffer that two of them shared gave [a false violation](bugs/a-wide-join-loses-its-past.md).
A cut that renumbered only what it took a compaction to read [let a late answer pass](bugs/a-cut-forgets-that-an-answer-was-late.md). Both came to light while each field was given its owner.

## The owners

| package | owns | sees its user through | its invariant, which a random test checks with no monitor or cluster |
|---|---|---|---|
| `protocol/catalog` | counts, spans, the timeline, what has expired | `Log` | Wherever the log is cut off, a new catalog answers as reading every batch would. |
| `protocol/expiry` | sweeps, tombstones, the grace, readers' holds | `Shard`, `Catalog` | A monitor goes only when nothing keeps it, and all go in the end. |
| `engine/order` | the graph of steps, and its tables, strands and walks | nothing | Every answer is that of following the links. |
| `engine/search` | picks, levels, selections, indexes, totals | `Facts` | A search finds a match just if trying every choice would. |
| `engine/cut` | losses, stand-ins, uncertain pasts, and the plan of a cut | `Key`, `Pending` | An event that follows only borders finds what the whole history has. |
| `engine/instance` | open instances, their deadlines and records | `Facts` | Reading its compaction gives the same instances, and the next deadline is the earliest. |
| `engine/piece` | the list of pieces, their cache and folders | nothing | A piece has its hash, or else is wanted. |

`engine/effort`, `engine/bitset` and `protocol/chore` are the small types that those share. `engine/wording` owns the message that is being written, and is tested only through the monitor. The linter keeps each from importing its user.

## Options

| option | finding |
|---|---|
| Move files, and export what crosses | On paper: the rest of the monitor wrote over a dozen fields of the search, and most of a cursor's. Those would have been public, and nothing gained. |
| Wrapper types such as `settler{*Monitor}` | It is what the tree had. It shortens the list of methods, and hides no field. |
| A cut that edits the history itself | On paper: it needs the log's offsets, the waiters, the digests and the rows, which is the whole monitor. |
| **A cut is a plan** | Chosen. The monitor describes its steps and sources, and gets new numbers back. It then rewrites its own records. |
| One array of steps for the log and the graph | Rejected, since the codec could then change links behind the graph's tables. Two arrays cost a load about 90 instructions for a parcel. |

## The guard

A build with a hook summed the hashes of every state and verdict that the engine's 230 tests produce, which are 4.4 million. The sums were the same before and after, test by test.
They differed once, in four tests: the planner paid evicted instances' verdicts a step later than before, which shows only when a portion is full. That was harmless, and is as it was again.

## Cost

Instructions for each operation, counted by Valgrind with the collector off:

| benchmark | before | split | in the end |
|---|---|---|---|
| `Hop`: load a parcel, fold an event, take the state | 7,912 | 8,198 | 7,798 |
| `LoadLarge` | 6.73 million | not counted | 6.63 million |
| `EndlessKey`, seven sources | 32,382 | not counted | 33,138 |
| `EndlessKey`, ever new sources | 47,573 | not counted | 48,145 |
| `Total`, a line | 141.6 million | not counted | 143.4 million |
| `Total`, a web | 263.4 million | not counted | 269.7 million |

The split alone cost a hop 4%, mostly for calls through `Facts` and for the second array. Reading a digest in one step won that back, and is a gain that the old code could have had too.
A first `order.Added` returned its row by value, and made the web's total 25% slower. It now fills the caller's row, and a column that is ready is found without a call. A cut also allocates less. **Long keys and totals are still 1 to 2% slower.**

The engine grew by about 1,370 lines, and the protocol by 400: interfaces, accessors, imports and the comments of exported names. The review had guessed 0.

## Words

| was | is | why |
|---|---|---|
| a cut's zone | cohort | A zone is machines that fail together. The review proposed "group", which already means the control group and a shard's log. |
| port | border | It proposed "frontier event", but a key's frontier is its latest events. |
| haze, hazy | uncertain past | It is plain. |
| the engine's cursor | iterator | A cursor is a subscriber's place. |
| to adopt a stray, a log, a view, a sender or a read | reclaim, take, install, seek | Adoption is a monitor's change of rules. |
| a stray beside a doubt | neighbour | A stray is a monitor on a returning disk. |

## Not done

Connections and rings are still adopted, and scans of tables still have cursors, in the words' usual senses. The names of wire constants stay, since `verify/numbers` pins them, so an errand still means two things.

`Monitor` still has 390 methods, and `home` 244. The waiting room, the sources with their rows, doubt and adoption each read and write the state's log directly, so each would first need the log as an owner of its own.
