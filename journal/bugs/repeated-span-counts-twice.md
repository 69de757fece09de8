# A span that came through two collectors counted twice

**Found by** a tester of the files and commands (files-16). Each collector had added its own attribute to the resource, and `never: Charge, Charge` was violated.

**Cause.** Repeats were merged only within a process, and a process was the whole resource.

**Fix.** Spans with one id, service, name, start and end are one span. The same cause also parted a child from its parent's clock with no mark. So a resource that names an instance is now known by that alone, and if it names none, such a trace is marked.

**Test.** `TestOneSpanCountsOnceHoweverItIsSpeltOrExported` got the span twice without the fix. The tester's script now holds, and so does its control.
