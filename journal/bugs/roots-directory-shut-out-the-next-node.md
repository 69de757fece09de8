# Root's directory shut out the next node

**Found** by a tester of the fixes to the rings. A node ran once as root, and then as its own user. It could open no other user's ring until the next boot, and logged nothing.

**Cause.** A node's directory had come to outlast it. Root's stayed with root's group, every library trusts it, and no other user can remove it.

**Fix.** Root's node removes its directory when it stops, if that is empty. It can open a ring anywhere, so it loses nothing by that. A node that finds root's directory with a group that it is not in logs an error with the remedy.

**Not done.** After a kill of root's node, while rings remain, or after a change between two plain users, the directory stays, and only that error tells of it. Programs then send for themselves, and a loss gets its `*`.

**Test.** `TestOnlyRootTakesItsDirectoryAwayWhenItStops` and `TestADirectoryOfAnotherGroupIsComplainedOf`.
