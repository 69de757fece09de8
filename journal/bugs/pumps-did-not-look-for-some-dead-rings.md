# Pumps did not look for some dead rings

**Found** by a tester of the rings, in three forms.

| what happened | cause | fix |
|---|---|---|
| A Python worker forked a child for each job, which ended with `os._exit`. None of 1,000 jobs was checked while the parent ran, and once the rings had filled the tmpfs, later jobs were lost. | A node asked for a search only when a line opened or ended, and these children opened none. | A parent searches 0.1 s after a fork, and a few more times within 2 s. It delivers 16 rings at once, where it took 4. |
| Two killed workers had filled `/dev/shm`, and no later start delivered their rings. | The search belonged to the ring's file, for which they left no room. | The place is known apart from the file. |
| A job ran while its node restarted, so its ring lay in `/dev/shm` itself. The node was another user, and the next start searched only the node's directory. | A pump searched only beside its own ring, and never while it had a local line. | It also searches for such strays, at its start too, and dials for them. |

**A wrong guess.** One search after each fork seemed enough. The last child is still alive when that comes. And a node of `13add524` takes only 13 such rings a second, so a burst also needs the new node.

**The same part.** An exiting Node.js process delivers the rings of its living worker threads, and removed them whatever those had emitted meanwhile. It now leaves a file that has changed since it was read. That was only read, and has no test.

The tests are `test_a_parent_delivers_the_rings_of_children_that_open_no_line`, `TestAProgramWithNoRoomForAFileDeliversTheRingsThatTakeIt` and `TestARingFromItsNodesDowntimeGoesWithTheNextStart`.
