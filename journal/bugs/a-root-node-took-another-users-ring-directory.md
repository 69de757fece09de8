# A root node took another user's ring directory in silence

**Found** by a tester of the clients. It is fixed.

While the node was down, an ordinary user made its directory in `/dev/shm`, with a default ACL. The node then made the directory root's and logged nothing, and that user could read and write every ring in it.

**Cause.** A foreign owner showed only as a failing `chown`, which never fails for root.

**Fix.** The node compares the owner first, so root logs the same error as any user, and leaves the directory as it is. Programs still put their rings there, since they trust it as they trust the port.
Replacing the directory was not built. It would strand the rings that are in it, and the user could make it again at the next stop. `/run/rove` has no such gap.

The test is `TestANodeDoesNotTakeAnotherUsersDirectory`.
