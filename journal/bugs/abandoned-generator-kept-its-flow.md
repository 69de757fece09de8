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

**The second fix, also built and undone.** The callback only marked the block in its context, and only if the generator was suspended. Each use of a marked flow then asked whose code was running.

| code | its flow |
|---|---|
| The generator's own, with its frame on the stack | The block's. |
| The task that let go of the generator that holds the block | The one outside the block. |
| Any other, which may serve the consumer or the cleanup | None, or the block's if there was a flow outside it. |

It passed a random test of 2,000 steps. A tester of the clients and connectors then broke it in two ways, with no fault:

- Python 3.11 ended by `SIGSEGV` in 8 of 10 runs in which the cyclic collector freed such generators. The collector can run within a `ContextVar.set`, and the callback called another. That cause is inferred from CPython's code.
- The guess that work with no flow is merely unsure was wrong. Once it opens `with client.flow()`, it is sure and has no past. So 30 of 30 keys had a false violation and a false pass: in a cleanup under `asyncio.shield`, and in a loop that went on with a generator after leaving a wrapper of it, even with `aclosing`.

Both are worse than the old bug.

**The fix** has no callback. A block in an asynchronous generator keeps weak references to that and to the generators that read it, and each use of the flow looks at them.

| what a use finds, in the task that entered the block and outside the generator's code | its flow |
|---|---|
| All of them live. | The block's. |
| The generator is gone, or its block has ended in another task. | The block ends in this context too, as a plain generator's does at a `break`. |
| Only a reader is gone, and a caller has the generator in a variable. | The block's. |
| Only a reader is gone. | An unsure one, until the cleanup has shown which it was. |

Any other task keeps the block's flow, since it may be the cleanup or have begun in the loop.
So a task that the reader starts after its `break`, and before it next calls the library, still follows the generator. It has the same context as one that began a line earlier, and its edge is true of the run.
But a race can pass there, so that stays open (`test_a_task_that_starts_after_a_generator_is_abandoned_has_no_flow`).

**Tests.** `test_an_abandoned_generator_leaves_its_task_no_flow`, `test_a_message_after_an_abandoned_generators_cleanup_does_not_follow_it`, `test_an_abandoned_generator_cleans_up_in_its_own_flow`, `test_a_generator_keeps_its_flow_after_another_that_read_it_has_ended` and `test_work_that_began_under_an_abandoned_generator_keeps_its_flow`.
The second fix fails `test_collecting_a_generator_sets_no_context_variable`, `test_a_task_that_an_abandoned_generator_starts_has_its_past` and `test_a_loop_keeps_its_generators_past_after_it_leaves_a_wrapper`.
