# After any reset, a home never folded for a crowd again

**Found** by reading the code. It was shown in the simulator only.

**How it showed.** After a restore, 20 hosts that wrote to one key waited 83 ms for an acknowledgement, where the limit is 70 ms. `rove recover --stop-marking` did not help.

**Cause.** Only a host marks a monitor for a reset as it folds. So the home left every monitor to the hosts if its shard had ever been reset.

**Fix.** It now leaves them only the monitors that may yet need that mark: those from before the reset, and, while new keys are marked, those that do not know that they may lack events (`shard/crowd.go`).

**Cost.** None.

**Test.** `TestHomeFoldsForACrowdAfterARestore` failed without the fix, both during the marking and after it.
