# Work that had lost its flow stayed sure

Found by testers of the Python and Java clients. Java's main thread was a known issue.

**How it showed.** False violations with no mark followed work in the common pool, a fork in a parallel stream, and a queue's reader on the main thread.
In Python they also followed a pool's task that called, committed, named its entity by an enum, failed to pickle its outcome, or emitted between two writes of a response.

**Cause.** Each client doubted work with no flow, but had exceptions: the main thread, the events beside a message's flow, and all of a child's gains but its own events.

**Fix.** The exceptions are gone, also in Node.js, which had two of them. In Python every way out passes `_with_unseen`, and every gain `follow`, which marks the parent.

**Cost.** A bare `emit` beside flows is unsure, so it must be put in one. A plain pool's task that makes a transaction leaves its parent unsure of all keys.

**No fix.** A continuation of a shared `CompletableFuture` runs in the flow that completes it. The executor gets the same call, on the same thread, as if that flow had handed the task in. The manual asks for `Flow.bind`.

**Tests.** `test_whatever_a_task_hears_or_fails_to_tell_makes_its_parent_unsure`, `test_a_tasks_event_between_two_writes_makes_the_reader_unsure`, `test_the_main_thread_may_have_lost_a_flow`, and their like in `FlowTest` and `flow.test.ts`.
