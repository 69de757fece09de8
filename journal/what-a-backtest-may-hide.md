# What a backtest may hide

## The problem

A tester made `rove check` exit with 0, or decide wrongly, in eight ways on archives that lacked something. Each time, one filter had its own idea of what did not matter: `--since`, `--against`, `--entity`, or the kind of file that was short.

**The invariant:** exit code 0 means that events were judged, and that no gap or lost process bears on their keys.

## Choices

All were weighed on paper.

| question | chosen | what lost, and why |
|---|---|---|
| Which losses from before `--since` are reported? | Those from a pending timeout before the first event of any key that has an event since. | Reporting all would fail every check for as long as the archive has that hour. Reporting none was the bug. |
| Is an earlier `*` shown under `--since`? | Yes, once its key has a later event. | A new mark at `--since` would have a reason and a time that the cluster never gave. |
| Is a `*` that both sets give a difference? | No. A note counts them, and the gap itself is reported. | One crash marks every live key, which would bury the differences. |
| What is a gap in verdicts? | One in events, from two pending timeouts sooner. | Only verdicts tell of drop filters and unheard senders, so a note is not enough. |
| Is a short file of verdicts a gap if its hour has no marks? | No, unless it is the last. | Reading all verdicts would about double a backtest's parsing, and the summary proves that none is needed. |
| Who filters verdicts for `--entity`? | The archiver. | A second stream for `rove.process` would need a second cursor, with gaps of its own. |

An archive whose verdicts lag over 30 s behind its events has a gap in verdicts at its end.

## What is left

A key that has all its archived events more than a pending timeout after a gap gets no mark, though it may have begun in it. Under `--since`, that gap is then not reported. `starts` gives such a key's triggers `no_start`.
