# A guard could fill a node's memory

**Found by** a tester of the engine (engine-19), and recorded by the project (R26). `map` with `+` took a node past 1 GB on one event of under 64 KiB.

**Cause.** Each string had a limit, and so had the count of nested items, but their bytes together had none.

**Fix.** An evaluation keeps account of what it has made and still holds, and is unknown past 64 MiB (`rules/memory.go`). A part that gives a number or a boolean gives back all that it made, so a loop that only tests long strings has no limit. A value also remembered every result of an expression on it, for the life of its key. It now keeps at most twice its own size (`TestAValueRemembersOnlySmallResults`, where 100 results were kept without that).

R26 also names searches of hours, and 1 GB for a search of 10,000 large values. Both stay. The contract allows no `limit` within 10,000 events, such a search delays only its key, and a withdrawal now ends it.

**Cost.** Two more calls for each `+` that CEL's interpreter evaluates. This was not measured.

**Test.** `TestAnExpressionHoldsBoundedMemory`. All five expressions that keep 96 MB were true without the fix.

**Rerun.** The node reached 139 MB.
