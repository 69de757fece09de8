# Outside Linux, a spawned child left its parent sure

**Found by.** The author of [the support for pools](../pools-of-processes.md).

**How it showed.** A parent's event after a spawned child's was falsely violated.

**Cause.** The child looked for its parent's table of marks under `/proc`.

**Fix.** Where that can't work, the table is an arena of `multiprocessing`, and lies among the settings that each child inherits with its process object.

**Cost.** There, importing rove imports `multiprocessing`, and each child that it spawns imports rove.

**Test.** `test_a_spawned_child_marks_its_parent_outside_linux` takes that path on Linux. It has not run on macOS or Windows.
