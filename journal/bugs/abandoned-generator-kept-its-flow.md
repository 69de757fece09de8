# An abandoned asynchronous generator left its flow to its task

**Found by.** The author of [the fix for blocks](python-flow-outlives-its-block.md), which left this case open.

**How it showed.** After a `break` with no block around it, the task's later events followed the generator's token, and a race passed.

**Cause.** asyncio closes such a generator in another task, whose context is a copy. So the block never ended in the first one.

**The fix that was undone.** A block in a generator kept weak references to the asynchronous generators that it ran under. Their callback ran in the task that let go of one, and ended the block there.
A tester of the clients broke that in two ways:

- The callback runs before asyncio copies the context for the cleanup. So a `finally` within the block ran in the consumer's flow, and 20 of 20 races passed. The guess that the outer flow would do for a cleanup was wrong.
- A helper generator that had merely advanced the owner ended its block when it was freed. Of 20 orderly keys, 15 were inconclusive.

The first is a silent pass even with a block around the loop, which the old bug is not. On paper, watching only the owner mends just the second.
A sound fix must give the consumer and the cleanup different flows from one context, so each use of the flow would have to look at the stack.

**Fix.** The callback only marks the block in its context, and only if the generator was suspended. Each use of a marked flow then asks whose code is running.

| code | its flow |
|---|---|
| The generator's own, with its frame on the stack | The block's. |
| The task that let go of the generator that holds the block | The one outside the block. |
| Any other, which may serve the consumer or the cleanup | None, and so unsure. With a flow outside the block it keeps the block's, as before, since the outer one follows that anyway. |

**Cost.** With no flow outside the block, a task that the cleanup starts is now unsure. So is a loop that goes on with a generator after it has abandoned another that read it.

**Still open.** In the last row, a later block under the same outer flow still follows the abandoned one. The callback of a reader can't tell whether the generator that it read has another holder.
The nested case of `test_a_block_does_not_follow_that_of_an_abandoned_generator` is expected to fail. A generator that a variable still holds is not abandoned: the code after the `break` looks like the loop's body.

**Tests.** `test_an_abandoned_generator_leaves_its_task_no_flow`, and the random `test_no_later_work_is_in_the_flow_of_an_abandoned_generator`.

The cases that the first fix broke are `test_an_abandoned_generator_cleans_up_in_its_own_flow`, `test_a_generator_keeps_its_flow_after_another_that_read_it_has_ended` and `test_work_that_began_under_an_abandoned_generator_keeps_its_flow`.
