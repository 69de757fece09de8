# A cursor names the reign of its last verdicts

It supersedes [repeat-after-a-missed-election](bugs/repeat-after-a-missed-election.md), and narrows the limit in [verdict-repeats-after-a-recover](bugs/verdict-repeats-after-a-recover.md).

## The problem

A recover commits the undecided end of a surviving log. A reader was taken to have had those entries only if its home's ballot was no later than theirs. Otherwise it got 410, and their verdicts again.

We had guessed that seed 10508897 of `TestRandomFaults` did so because one home was elected twice. A dump at `bb9736ec` showed another cause. The entries had the ballot 8.35a, and the reader had them from the other holder, in 8.36b.
That one had only inherited them. The survivor did have later entries, but they were empty, and a reset does not trust those. So there were two bugs, and the known issue's test showed only one.

## Options

| option | finding |
|---|---|
| The cursor lists where each of the last few ballots ended | On paper: about three bytes for each shard and election, or 4 KB of text for 1,024 shards. |
| The cursor has a range of ballots, and their owner's position | On paper: another node may have had that position in an epoch that the home never saw, and the reader would skip verdicts. |
| Skip the undecided verdicts after the 410 | On paper: a missed violation is worse than a repeat. |
| Each new home logs that its reign begins | Built, and it mended both. But it adds an entry to every takeover. With a takeover every 5 ms and syncs of 200 ms, a shared key's writers were refused in 21 of 24 seeds, against 10 of 24 without the entry. |
| **The log names a reign just before its first verdict, and a cursor has the last reign in its home's log** | Chosen. An idle takeover logs nothing more, and a home that has only inherited verdicts passes their reign on. |

"Log a reign at every takeover" has the gist of the fourth, and the next commit reverts it. Those 10 of 24 are a finding by themselves: `TestTakeoversThatOutpaceTheDisksStarveNoSharedKey` holds only for some seeds. The writers got 503, so nothing was lost.

A reign is one process adding to a log that nobody else changes. It goes on through that process's next election if the log still ends where it left it, with its own ballot.
Of two logs whose last verdicts are from one reign, the one therefore begins with all the other's verdicts.

**Cost.** One small entry for each reign that gives a verdict, and a few bytes in each page. Cursors have format 4, with three numbers more for each distinct pair of ballot and reign. The earlier formats are still read.

**What is left.** If a reader has had verdicts from a later reign, and the surviving disk has nothing of that home, nothing tells whether its undecided entries were kept. They still come again, with the same bytes.

**Tests.** `TestACursorFromAHomeThatHasJustTakenOverRepeatsNothing` has the seed's cause, and fails at `bb9736ec`. `TestACursorFromAHomeThatWasElectedAgainRepeatsNothing` was the known issue.
A planted bug that trusts any reign at first passed `TestACursorFromTheOtherSideSkipsNothingThatTheRecoverCommitted`. That test now sends the home an event behind the cut, so that it surely has an undecided verdict, and then fails.
