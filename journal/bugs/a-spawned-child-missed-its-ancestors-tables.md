# A spawned child missed its ancestors' tables

**Found by** a tester of the clients, in two forms. `4e200e32` has both.

**How it showed.** A Python flow waited for a spawned child's work, stayed sure, and was falsely `violated`, six times in six. Either a grandchild had emitted the event, below a child that had emitted nothing. Or the service had dropped root, as under `gunicorn --user`.

**Cause.** On Linux, a child looked for the tables of marks among its parent's descriptors. A parent had its own ancestors' only once it had used the library, and after `setuid` nobody may see them. Elsewhere, a child got its parent's table and passed none on.

**Fix.** One rule serves everywhere: `multiprocessing` passes all of a process's tables to each child, among its settings. The look under `/proc` stays for the pools of other libraries, which pass no descriptors.
Walking up the tree of processes would have mended only the first form.

**Cost.** On Linux too, importing rove now imports `multiprocessing`, and each child that it spawns imports rove.

**Tests.** `test_a_grandchild_marks_its_grandparent_through_a_child_that_emits_nothing` and `test_a_child_marks_a_parent_whose_descriptors_it_may_not_see` failed under `spawn` and `forkserver`. Both of the tester's scripts now hold.
