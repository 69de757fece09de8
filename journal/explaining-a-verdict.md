# Explaining a verdict

## The problem

A monitor's message sees only the trigger's past, on purpose: it must read the same in every arrival order.
"No paid in its past" therefore covers a payment that never happened, one that came afterwards, and one whose context
was lost, and those have three different fixes. Telling them apart needs events that the monitor has thrown away.

## Where causes come from (weighed on paper)

| option | against it |
|---|---|
| Keep more in the monitor | State and hops grow for every key, to serve the few that are asked about. |
| Replay the monitor with an edge added or an event removed, until the verdict flips | One replay for each guess, on keys of 10,000 events. |
| Reuse the brute-force evaluator | It is the tests' independent truth, and is exponential. |
| Walk each chain backward over the raw graph | Chosen. |

The walk decides no verdict. It knows that the monitor found no match, so if order and guards allow one, `where` is
the cause by elimination. Guards go through the rules' own evaluator. When a step fails, the walk goes on from the
event that came nearest, so a cleared that precedes an unlinked paid is not blamed too.

For a match, the events are read back from the published message. A new search could find another match, and mark
events that the verdict does not name. Reading the message also works after the events have expired. The cost is a tie
to the message's form, which tests cover.

Pasts are bit sets over the causal order: about 6 MB for 10,000 events, where vector clocks over 1,000 sources would
take 40 MB.

## Not saying too much

Trace logs expire and are not synced, so absence from them shows nothing. The monitor's count of distinct events is
the check: it is read first, and the logs must have as many. Two cases needed more:

- A resumed source follows earlier generations without naming them, so an expired generation leaves no hole in the
  graph. If the count is short, every resuming event's past is taken as unknown.
- A wrong guess: that a monitor's list of awaited events gives each gap whole. It skips the middle of a long one, and
  a test with `seq` 9,000,000,000,000 showed one gap as two.

## Measured

On a shared machine with five local nodes:

- All 31 violations of a short Kestrel run through the client library got a definite cause that agreed with the monitor's message.
- A key of 10,000 events of about 570 bytes from 1,000 sources: 0.6 s for the command, and 6.2 MB of JSON.
- 3,000 random whole histories over 11 rules gave no `undetermined`.
