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

**The fix for the reader** needs no callback. A block in an asynchronous generator keeps weak references to that and to the generators that read it, and each use of the flow looks at them.

| what a use finds, in the task that entered the block and outside the generator's code | its flow |
|---|---|
| All of them live. | The block's. |
| The generator is gone, or its block has ended in another task. | The block ends in this context too, as a plain generator's does at a `break`. |
| Only a reader is gone, and a caller has the generator in a variable. | The block's. |
| Only a reader is gone. | An unsure one, until the cleanup has shown which it was. |

That left every other task the block's flow. So one that the reader started after its `break` still followed the generator, and a race passed.

**The fix for other tasks** is in `_heirs.py`. A context that is copied after the `break` equals one from a line earlier, so only the time of the copy tells them apart.
A weak reference's callback lists the tasks that have the block when a generator is freed, and sets no context variable. The same happens if the block ends in another task.
Two turns of the loop later, asyncio has made the cleanup's task and has yet to run it. The loop then marks that task's context and those of the listed ones, so what they start has the mark too.

| work outside the reader's task, once the generator is abandoned | its flow |
|---|---|
| The generator's own code, a listed task, or a marked context. | The block's. |
| Any other, such as a later task or a thread that was already running. | An unsure one, with only the past from before the block. The block's flow becomes unsure too, since it may wait for that work. |

A late or missing mark costs only doubt. Unlike in the second fix, such work has a flow, so a block inside it is unsure as well.
Making all other tasks unsure would need no list, but would take their past from those that the generator started.

The first draft still passed races (`test_a_task_after_two_abandoned_generators_follows_neither`), and needed three changes:

- Entering a block dropped the ended one from the context, and leaving it brought the old flow back as sure. Entering now looks first.
- With two abandoned blocks, the unsure flow had the outer one's past. It now starts outside both.
- A coroutine between two generators hid the outer one. All those on the stack are now watched.

**Cost.** Each abandoned generator with an open block costs two scans of the loop's tasks. One that is exhausted, or closed by its reader, costs none.
These are milliseconds for each `break` and its cleanup, from one run of 50 on a busy machine.

| idle tasks | before | Python 3.11 | Python 3.14 |
|---|---|---|---|
| 0 | 0.05 | 0.13 | 0.08 |
| 1,000 | 0.05 | 3.1 | 1.2 |
| 10,000 | 0.05 | 23 | 14 |

Neither version crashed while the cyclic collector freed 8,000 such generators, at thresholds from 1 to 700. Only asyncio's own loop was tried.
A generator that a variable or a cycle still holds is not yet abandoned, so its reader and that one's new tasks have its flow, as with a plain generator.

**Tests.** `test_an_abandoned_generator_leaves_its_task_no_flow`, `test_a_message_after_an_abandoned_generators_cleanup_does_not_follow_it`, `test_an_abandoned_generator_cleans_up_in_its_own_flow`, `test_a_generator_keeps_its_flow_after_another_that_read_it_has_ended` and `test_work_that_began_under_an_abandoned_generator_keeps_its_flow`.
Other tasks have `test_a_task_that_starts_after_a_generator_is_abandoned_has_no_flow` and its opposite, `test_a_task_that_a_running_generator_starts_keeps_its_flow`.
The second fix fails `test_collecting_a_generator_sets_no_context_variable`, `test_a_task_that_an_abandoned_generator_starts_has_its_past` and `test_a_loop_keeps_its_generators_past_after_it_leaves_a_wrapper`.
