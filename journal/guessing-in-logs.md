# Where a log reader may not guess

**Problem.** The first readers checked a CSV file's order only if they recognised both the time's column and its format, and
otherwise took the rows as they stood. An outside check got 349 false violations out of 413 that way. In vector-clock logs, an
empty first text moved every text to its neighbour, lines that did not fit were dropped, and a link to a host with no events was
lost. Once `within` is measured by a log's times, each guess about a time can change a verdict too.

**Options.**

- Keep guessing, with a note. Several of these faults already had a caveat, and the verdicts were still wrong.
- Require a flag for everything. Safe, but none of the public logs would read as it stands.
- **Chosen: let the log rule the readings out, and refuse it if more than one is left.** The message names the flag.

| question | what settles it | or else |
|---|---|---|
| day or month first; the unit of a number | every value removes the formats that it does not fit, and rows wait in memory while those left disagree | `--time-format` |
| which column is the time | a usual name | `--time`, or `--no-time`, if any other column looks like one |
| rows or times | they agree | `--sort`, `--file-order` |
| `1.234` between semicolons | another number that shows the mark | `--decimal` |
| clocks above or below texts | one layout accounts for every line | `--pattern` |
| events that the clocks count and the log lacks | there are none | `--partial` |

The last line can now refuse a log, and `--send` used to deliver as it read, so a cluster would have kept verdicts on a log that was then refused.
Events therefore wait in a temporary file. Reading the input twice was the other way, and does not work on a pipe.

**Two assumptions stay, each with a note.** Equal times keep the file's order. Refusing them would refuse the traffic fines
(475 ties) and BPI 2012 (13,995), whose order is the only record there is. Times with no zone are UTC, which is wrong by an hour across a change of the clocks.

**Results.** The public logs give the counts that were worked out independently for the rules that we tried, such as 659 of 2,246 in BPI 2012, and 3,970
fines sent after 90 days, found both by `within` and by `attrs.time`. A cluster of three nodes gave the same verdicts, but for `overdue`,
which there waits for the 90 days. Two that were read before now need a flag: a table of spans, and the Voldemort sample, whose line 1001 lost a line end.

**A wrong turn.** We taught the reader to split such a line into its text and its clock. That showed the line to repeat the
clock of another event, so the log was refused anyway. The repair was removed, and the message offers a pattern that skips the line.

**Rewriting samples.** Events, rules, rule tests, CSV, XES, clock logs and the four kinds of traces were rewritten in 12 to 70 ways each, as
people and spreadsheets save them. Nothing crashed. An OTLP kind written `2.0` was read as none, `1200,50` between semicolons was refused though it has one reading, and
a no-break space in YAML got a message that missed the cause. Those are fixed. Text is still compared exactly, so composed and decomposed accents differ.

**The cost of `encoding/xml`**, which [a faster library has since replaced](other-interfaces.md#xes). A reader of our own for plain tags, 172 lines, is gone: an import is off the critical path, and the library also follows a
declared encoding. These are three alternating runs on a busy machine, and include the temporary file and the reading of times:

| log | seconds at `fd5eef8` | now |
|---|---|---|
| XES, BPI 2012, gzipped, 262,200 events | 1.25, 1.22, 1.27 | 3.88, 4.09, 4.11 |
| CSV, traffic fines, 34,724 events | 0.16, 0.17, 0.13 | 0.23, 0.19, 0.22 |
