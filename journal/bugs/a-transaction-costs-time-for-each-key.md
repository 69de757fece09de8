# A transaction costs time for each key of its flow

This replaces the last paragraph of [an ORM commits unseen](an-orm-commits-unseen.md).

**Problem.** A ticket is joined to the clock of every key that its flow lists. So a job with one flow for all its orders took quadratic time.

**Options.** A token could keep its references apart, with a version for each clock. That was weighed on paper, and would change the core of four clients.
**Chosen: a flow of over 100 keys moves its token into a note when it begins a transaction.** The note says the same, and the flow keeps only the reference.
That adds little risk, since a flow already moves its references into a note at every eighth transaction.

It happens before the flow has the new ticket. Afterwards, a note could hide a savepoint's ticket from the filter that keeps an event from following itself.
Node.js, Python and Java leave a lossy token alone, since their trees of notes would make its listed keys lossy too. Go makes a chain, which does not.

**Result.** These are single runs on three cores of a busy machine, with PostgreSQL 15. Each of 1,500 orders had two plain events and a transaction with a trigger, all in one flow.

| | before | after |
|---|---|---|
| the job in Go | 5.2 s | 2.6 s |
| the job in Node.js | 20.7 s | 5.0 s |
| Go's allocations for a transaction, in a flow of 5,000 keys | 11,662 | 140 |

Every verdict was right, and had come within 60 ms of the job's end. Python and Java were not measured, nor was the nodes' CPU time.
