# A few events with no rules stopped a whole topic

**Found by.** A later tester of the clients and connectors.

**How it showed.** 129 waiting events kept over 7,100 of 20,000 violations from being found.

**Cause.** Each held its whole batch against the sender's memory.

**Fix.** Each event owns its memory.

**Cost.** More allocations. Once the waiting events themselves take 64 MiB, the source still waits.

**Test.** `TestEventsThatWaitForRulesHoldUpNoOthers`.
