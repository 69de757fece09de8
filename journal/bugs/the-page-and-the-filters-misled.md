# The page and the filters said what they could not know

**Found** by a tester of the page in Chromium, and by testers of teams' and operators' commands, on `4e200e32`.

| seen | cause | fix |
|---|---|---|
| A lost link into a trigger was "absent", beside "Unlinked 0". | A verdict's past can't tell the two apart. | Tables say "absent or unlinked", and give a range. |
| Expired time was drawn as time with no violations. | A summary did not say where its history ends. | It has `whole_since`, and the chart shades the time before. |
| Paused or stuck counts looked current. | Only the list had an age. | The counts have one. |
| "Last 15 minutes" was empty in a browser with a fast clock. | Ranges used that clock. | They use the node's `Date` header. |
| 99999999999999.99 was shown rounded, and `amount=19.90` found nothing. | Numbers were parsed as floats, and compared as text. | The page keeps the digits, and filters compare values. |
| Passes and violations shared a row, "Older" turned into "Newest", narrow tables broke names, and rows gained no date at midnight. | Layout. | Separate rows, fixed places, a least width, and a redraw. |
| `--since 10m --until 10:35` was refused. | Only a local time counted as the start. | Any does. |
| `--entity` was refused for an entity that only older keys have. | Only the newest rules and cached counts were asked. | So are the versions in use. |
| One entity's `retain: 2s` made `rove emit` of any other give up after 1 s. | It took the shortest retention of all. | It takes that of the entities in each body. |

**Cost.** `--rule` is not checked for an entity that has left the rules.

**Tests.** `TestTheCountsAndTheListShowNothingFalse` and `TestCountsFilterWhenClickedAndPagesHaveEveryVerdict` in a browser, `TestARecordedNumberIsFoundByItsValue`, `TestATimeOfDayReachesBackOverMidnight`, `cli/verdicts_names_test.go` and `TestPatienceGoesByTheEntitiesThatAreSent`. The redraw at midnight has none.
