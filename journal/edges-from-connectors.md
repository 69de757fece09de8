# Edges from connectors

The engine trusts that an event which is not unsure has exactly its true past. Connectors broke that. A record's header has what came before the record, but not the record, so its consumer's events did not follow it.
`require: submitted` was then violated for every order. So was a rule that required a span before a library's event, or one record before another under `order: tokens`.

This replaces the last paragraph of [Live spans](live-spans.md).

## Doubt

| option | why it lost |
|---|---|
| A flag on the connector's event, which makes later triggers of its key unsure | A consumer is as fast as a connector. Its verdict can be given before the flag arrives. |
| Wait a while for the record, as `unlinked` does | A connector can be down for longer than any wait. |
| A field in the rules that lists such types | Whoever forgets it gets the false violations. Refusing the connector's events until it is there stops none of them. |
| Make the whole entity unsure | In the checkout example no rule could find a missing step, though none requires a record. |
| **The connector tells the cluster its types** | It is known before any record is read, and outlasts the connector. |

These were weighed on paper. The announcement lies over every version of the rules, as a withdrawal does, and like one it makes a version, so the same barrier puts it in force.
A rule that looks for an announced type in a past treats each event as unsure. Other rules are untouched, and so are the events of a log that orders itself. Monitor states did not change.

A test drops three quarters of the edges from one type, in 3,000 random histories with 26 rules. With no announcement 9,815 verdicts were wrong. With it none was, 7,297 of the affected rules' verdicts were still decided, and the five other rules lost none.

The first version took any `type` that was not one constant for all types, and an older test lost its violations. Choices among constants are now read too. For `value.status` the user must list `types`. Learning them as they come would misjudge each type's first records.

## Edges

Doubt alone would leave the commonest rule inconclusive, so a program can name a record. To name its event directly it would need the mapping and the topic's id, and a record that gives no event would be awaited in vain.
So it holds a reference, and the nodes ask a connector. Events follow from their record alone, so any connector fetches the record and maps it. The reference has the record's time too, since nodes cache answers, and a truncated or new topic uses an offset again.

Whether every program does so is more than rove can see. So absence is a violation only with `followed: true`.

The first test with a kill failed: 30 s later half the records had not come. The connector had died in a rebalance, for which franz-go allows a minute by default. It now allows 10 s, and the test is unchanged.

## A log's own events

A record follows all its log's earlier records, so it was exempt from doubt. But a library's event in its past need not name the records before it, and `require: placed -> paid` was then falsely violated.
An event from before the connector's first start could likewise seem to race with a record. So the exemption now ends once a key has another source, for just the rules that order a past's events.
Exempting by the rule's types would keep more verdicts, but a mapping may give any type, and a library the same ones. That doubt was too wide, and [is now narrower](bugs/a-logs-events-doubted-without-cause.md).

## Files

`rove check` knew of no connector. It gives verdicts as it reads, so it can't learn the types from later lines, and a pipe can't be read twice.
It now takes the mapping with `--connect`. So that nobody forgets, an event whose source has a connector's form is bad input without it.

## Two tests that failed now and then

`TestExportsMayBeRepeatedBadOrCutOffByAKill` failed in 8 of 18 runs on two crowded cores. Its harness built rove again at each start of a connector, which took 9 to 14 s there.
With the 6 s of `wait`, that passed half of `--pending-timeout`, after which `inconclusive` is the right answer. The harness now builds once, and the unchanged test passed 24 runs of 24.

`TestKillsAndRebalancesLoseAndDoubleNothing` once waited in vain for its group to settle. The first guess was a deadlock in a connector that wakes, but over 400 more wakes showed none.
Then two runs stalled at one moment, with a healthy group that still had the connector which should have been frozen. The shell that started both had just ended, and the kernel sends `SIGCONT` to a process group that is orphaned while a member is stopped.
Ending the shell then on purpose gave the same stall, and with each connector in a process group of its own it did not. The first stall was not examined, so it is only likely to have had this cause. The test now shows the group and all stacks if it fails.

## Open

- Events that are judged before a connector's first start know nothing of it. Only the rules could tell of it earlier, and a cluster that doubted every type it has not seen would miss a step that is always skipped.
- Nothing removes an announcement by itself, since a connector that is gone looks like one that is down.
- If two mappings read one topic, either may answer for a record.
- The cost of the lookups is not measured.
