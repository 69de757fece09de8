# Rules that wait, across a cut

On one flow of 40,000 events, `rove check` gave `limit` where no answer needed old history.

| rule | before | now |
|---|---|---|
| `until: count("a") >= 35000` | `limit` | `satisfied` |
| `until: count("a", attrs.id == t.id) >= 1`, with 40 triggers unanswered | 21 of them `limit` | all `overdue` |
| `order: any` by id within a minute, in a log with times | all 40 `limit` | all `overdue` |
| The same with no times | all 40 `limit` | the 22 that came after the first loss |

**`until`.** A cut kept every fact that follows an open trigger, so one unanswered trigger filled the room. Later triggers can't precede an old fact, so it matters only to the open instances that it counts for.
A cut now drops the facts that count for none, and sums up those that count for the same ones (`monitor/keepuntil.go`). Late facts stay as they are, since an earlier try may still come.
A sum or extreme whose element reads the trigger is not summed up.

**`order: any`.** A timeout was `limit` if the rule had any loss by then, and in a file all timeouts come at the end. But an answer that comes after the trigger is tried as it arrives, so only the losses before the trigger matter.
The doubt is now recorded for one trigger, when its search fails. A loss has the latest time of its facts, so a trigger whose `within` does not reach back to that has no doubt.

**One more, from the oracle.** One of 30,000 further seeds lost a verdict with no word, and did so before these changes too. A trigger named an old fact that followed events which a full monitor had not recorded.
Its haze named only that fact's zone, so `given` took the match for absent. Once a monitor has been blind, any haze may now hide such events.
