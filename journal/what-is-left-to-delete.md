# What is left to delete

## The problem

The tree had 170,861 lines of Go besides tests, and the goal was 155,000, with no promise dropped. **That is missed:** new features had brought it to 177,300 when this was written.

## What was deleted and added

| change | lines |
|---|---|
| `bench/collector` | −774 |
| `bench/references` | −414 |
| `bench/clocks` | −312 |
| `bench/finding` | −259 |
| `bench/interfaces` | −215 |
| [Packages for the monitor's and the home's parts](state-has-owners.md) | +1,770 |
| [Ranges for rounded values](one-home-for-old-formats.md), restored | +210 |

So the deletions only paid for the rest. `bench/emit` stays, since the manual's figure for `Emit` needs it.

## Where we looked

| for | how | found |
|---|---|---|
| dead code | `deadcode -test ./...` | Two functions, both of the public library. |
| what only tests use | the same without `-test`, and a count of each name's uses by type | Under a dozen short functions, which checkers need. |
| switches that nothing sets | each field's writes, likewise, and all variables of the environment | One field. The others are set by a decoder, or by the simulator. |
| repeated logic | runs of six like lines | Imports, lists of metrics and the two methods of a heap. No algorithm. |
| plumbing that a library has | the review's list | The store, the poller and the JSON scanner each have a measured gain. The others have under 200 lines, but for the second HTTP server, which was not measured again. |

We had guessed that cuts had made **walks** needless, since they bound a history, and with it the tables. [The patch](what-is-left-to-delete.patch) takes them out, and saves 280 lines.
`BenchmarkScaling` then runs about as many instructions, between 26% fewer and 16% more in nine cases. But tables miss the cache. These are the best of six runs by CPU time, alternately, at a load average of over 100:

| 10,000 events | with walks | without |
|---|---|---|
| `not` between terms, edges to anywhere | 1.87 µs an event, 13.1 times as long as 1,000 events | 2.30 µs, 16.1 times |
| the same, edges that reach back 8 | 2.05, 9.4 | 2.25, 14.1 |
| `a \|\| b`, edges to anywhere | 2.08, 14.1 | 2.16, 15.6 |
| the same, edges that reach back 8 | 2.42, 15.8 | 1.92, 13.8 |

The runs are noisy: a line, where nothing walks, differed by up to 30% too. They show no clear gain from deleting, and the earlier [measurement](matching.md) showed a loss, so walks stay. A quiet machine could settle it.

## Old formats

What still reads older forms has about 750 lines in files of its own, and a few lines in many others: rounded values, folders of digests, unsplit drop filters, and old cursors.
None can become a step of the migration, for the reasons in [that entry](one-home-for-old-formats.md). `5a0151f3` itself appends to such monitors and moves such filters, so its disks have them, and they are part of the format before.

## What 22,000 lines would cost

The sizes are those of the files that do only that job.

| what would go | lines | what users would lose |
|---|---|---|
| `rove connect` | 7,600 | Kafka, OpenTelemetry and PostgreSQL as sources |
| `rove replay` | 5,700 | judging traces and logs of other systems |
| `rove audit` | 4,800 | the check of the promises on their own cluster |
| cuts, rows and shedding | 4,500 | keys that never end |
| `rove explain` and the trace log | 3,600 | the events behind a verdict |
| the outbox's relay, and notes | 3,000 | order through transactions and late answers |
| `rove archive` | 2,100 | judging history again |
| adoption | 1,300 | new rules for existing keys |
| the older releases' disks | 1,750 | upgrades from before `5a0151f3` |

It takes at least the four largest. So the size follows from the promises, as the review said, and only fewer of those will reach the goal.
