# A recovered state that lacks a piece

**Problem.** State recovery gives up records one by one, and a large monitor is many records. It could keep a state and lose one of its pieces.
The monitor then went on, and was marked only when a search needed that piece. Meanwhile its hops were acknowledged, though no machine could rebuild it.
The simulator's ledger showed this in two of [100,000 seeds](a-hundred-thousand-seeds.md).

Our first hope was that some disk had the piece and was not asked. In both seeds one holder went for good, and the other lost its disk about 0.8 s later.
That is during the copy, which sends states before pieces. So we took the piece to be gone, and the monitor has to be marked.

| option, weighed on paper | finding |
|---|---|
| Copy pieces before states | A spare or a copy of one key can still bring a state alone, and an old disk can bring some pieces. |
| Check a monitor's pieces with each commit | It would read hundreds of megabytes for one event, and a monitor with no event would get no mark. |
| Erase such states when the witness becomes a holder | It needs a new record in the write-ahead log, and has to rewrite entries that another holder may yet fetch. |
| **The home looks for them, and logs that it has** | Chosen. It uses only ordinary entries, so any later home of that origin goes on with it. |

A piece's key has only a hash of its monitor's name. So the check lists the lost pieces first, and goes through the monitors only if there are any. A shard with
no pieces pays one seek and one entry for each recovery. Monitors with pieces wait meanwhile, and the others are served.

A lost piece alone does not show a loss. Pieces outlast a lost state, and the monitor that follows may name fewer or write the same numbers again. So the state is loaded, and says which it needs.

`fd5eef8` recorded no origin, so a monitor that lost a piece under it is still marked only when it needs that piece.

The four scripts in `lost_pieces_test.go` all failed before the change. One needs no damaged table: it destroys the second holder after the fourth chunk of a copy.
