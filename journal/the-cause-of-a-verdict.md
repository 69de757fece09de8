# The cause of a verdict

## The problem

A thousand violations had one message. Only explaining them one by one showed that over half had merely lost their context, and none named a service or an amount.

## Choices

**Where the cause comes from.** Parsing the message would cost no bytes and cover old verdicts, but it ties counts to wording, and the message lacks the services. So the code that writes a message also notes a finding.
Only verdicts that are not satisfied store it, behind a spare bit. Old verdicts read as they did, and are counted under their trigger's service with no cause.
A verdict that waits for a portion keeps its finding in front of its stored message, behind a byte that is not UTF-8, so no record of the state changed.

**Which events are blamed.** A past may have several unlinked pairs. The newest in the monitor depends on arrival, so it names the services that sort first, among 16 events of each step.
A test shuffles 500 random histories to check that. A forbidden match names the events of its message, and like that it can depend on arrival if several match.

**What a service is.** At first any source that was not a client's counted as it stood. In a picture of the page under the Kestrel workload, the busiest of its links then had 4 of 266 violations, since every process had its own row.
With numbers at the end left out, the same workload has three links. A verdict's trigger still has the whole source.

**What can be recorded.** A violated `require` has no match to read, so only the trigger's attributes can be. There were two ways to have them when a deadline fires.
If the trigger's fact kept them, they could lie in a piece that the home must fetch, and a change of `record` would make the rule a new one on live keys. So the open instance keeps the finished text.
It keeps none once the state has 3.5 MiB, since a record must never cost a key a verdict.

## What went wrong

Spelling out a rule's demand for each violation took 4 allocations for a parcel, which a test forbids. It is now spelled once, when the rules are compiled.
A finding lies in the monitor's buffer, as the message does, and the one function that copies verdicts did not copy it. The comparison of `rove check` across numbers of cores found that.

A trigger that has lost its whole context shows as `absent`, not `unlinked`, since its own past shows no more. Only a rule with `unlinked` can tell.
