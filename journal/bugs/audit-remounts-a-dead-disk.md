# The audit's power cut sometimes left a dead disk

**Found** by CI, twice: after a power cut in `TestShortForms`, nodes could not open their stores, with "input/output error".

**A wrong turn.** The first time we suspected other programs' mount namespaces, and left it at that.

**Cause.** That suspicion was right. A program that makes a mount namespace, as a container does at its start, gets a copy of every mount. That keeps the stopped file system and its loop device alive, and `mount` reuses a loop device for the same file.
So the audit mounted the dead file system again, and blamed rove.

**Fix.** The image is copied to a new file before it is mounted again.

**Test.** `TestPowerComesBackWhileAnotherNamespaceHasTheMount` failed with the same error without the fix.
