# A nested spool had private parents

**Found** by a tester of the fixes to the rings. A Node.js or Java program made `/dev/shm/rove/prod` before its agent did, and other users' events were then never delivered.

**Cause.** Both libraries gave the missing parents the private mode too, and a drainer shares only the last directory.

**Fix.** They make the parents with mode 0755, as Go does.

**Test.** `place.test.ts` and `PlaceTest`.
