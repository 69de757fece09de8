# Sharing the background

**Problem.** Searches have [no bound](matching.md) within a key's first 10,000 events. A node runs eight slow folds at a time, to bound their
memory, and the rest queued. So eight keys with a cubic `where` could keep a fold of 50 ms waiting for hours.

A running search lives on its goroutine's stack, and can't be saved. The options were weighed on paper, and the last was built:

| option | result |
|---|---|
| Run every slow fold, and favor those that have had least | No work is lost, but each stuck key holds a loaded monitor, so memory has no bound. |
| Keep some places for short folds | A fold of ten seconds still waits for those of hours. |
| Stop the longest fold for each newcomer | Nine long folds stop each other for ever. |
| Stop the longest only for one that is taken to need under half as much | Chosen (`host/slow.go`). |

A stopped fold is taken to need two to four times what it has had. It is thus the next to be stopped too, which spares the other long
ones, and each of its tries may go at least twice as far as the last. That estimate stays with the monitor when its senders are told to try again.
Otherwise each retry would come as a newcomer.

**Stale folds.** A sender that retries at other nodes starts the same fold on each, and only the first to end can count. A fold
that has run for 400 ms now asks the home for the monitor's version, with an ordinary summons, and stops if it has changed. Merely folding again
would never end on a busy key, since only a refused commit brings a turn. So the host sends a commit that builds on no version, and is refused.
No message had to change.

**Measured.** In `TestShortSearchPassesEndlessOnes`, twelve keys on one node each search 2,000 events for a triple. A search of 100 events
was then acknowledged in 0.19 s, on two busy cores. Before, it had not been after 45 s.

**What is left.** A short fold waits for the first try of every key that came before it, about a tenth of a second each.
