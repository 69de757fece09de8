# An abandoned asynchronous generator left its flow to its task

**Found by.** The author of [the fix for blocks](python-flow-outlives-its-block.md), which left this case open.

**How it showed.** After a `break` with no block around it, the task's later events followed the generator's token, and a race passed.

**Cause.** asyncio closes such a generator in another task, whose context is a copy. So the block never ended in the first one.

**Fix.** A block in a generator keeps weak references to the asynchronous generators that it runs under. Their callback runs in the task that lets go of one, and ends the block there. Tasks that began within the block keep its flow.

**Cost.** The generator's own cleanup then runs in the flow outside the block, which follows the inner one. If there is none, its events are unsure.

**Tests.** `test_an_abandoned_generator_leaves_its_task_no_flow` and `test_work_that_began_under_an_abandoned_generator_keeps_its_flow`.
