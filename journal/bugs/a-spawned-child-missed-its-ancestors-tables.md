# A spawned child missed its ancestors' tables

**Found by** a tester of the clients, in two forms. `4e200e32` has both.

**How it showed.** A Python flow waited for a spawned child's work, stayed sure, and was falsely `violated`, six times in six. Either a grandchild had emitted the event, below a child that had emitted nothing. Or the service had dropped root, as under `gunicorn --user`.

**Cause.** On Linux, a child looked for the tables of marks among its parent's descriptors. A parent had its own ancestors' only once it had used the library, and after `setuid` nobody may see them. Elsewhere, a child got its parent's table and passed none on.

**Built, and undone.** One rule served everywhere: `multiprocessing` passed all of a process's tables to each child, among its settings. Both scripts held.
But a tester of the fix found that a child then died at its start unless it could import this very library, even if it never used it. A rollback under uvicorn took the service down, and a pool hung after `chdir`.
With closed standard streams a table became the child's output. A child took 90 ms to start in place of 22, or far longer beside many descriptors. That is worse than the bug.

**Fix, for the grandchild on Linux.** A child also looks at the processes above its parent, for as long as `multiprocessing` has started each anew. Only forks count towards the bound on tables.
The next tester showed that a grandchild which such a child forks was still missed, so a process now also looks before it forks.

**Still open.** A parent that has dropped root stays sure, and so does a daemon that has closed its descriptors, which the second tester found. So does a grandparent outside Linux. `rove.carry` and `rove.futures` avoid all three.
Passing descriptors in an object of the standard library might work, but a child that never imports rove must hand them on. We did not build that.

**Tests.** `test_a_grandchild_marks_its_grandparent_through_a_child_that_emits_nothing` failed under `spawn` and `forkserver`, and `test_a_child_that_cannot_import_rove_runs` failed on the first version.
`test_a_spawned_child_marks_a_parent_whose_descriptors_it_cannot_see` and `test_a_spawned_grandchild_marks_its_grandparent_outside_linux` are expected to fail.
