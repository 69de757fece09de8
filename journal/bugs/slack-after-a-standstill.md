# An answer passed up to 0.85 s late after a machine was suspended

**Found** by a reviewer of the tests. The promise is 0.25 s, but the simulator and the audit allowed a whole second, and tried only answers that were that late.

**Cause.** A host was [doubted](clock-that-stood-still.md) only from 0.6 s behind, and its new stamps kept those 0.6 s. A home that stood still too briefly to be replaced was checked by nobody. And if the control group's leader did, the others went back to its time.

**Fix.** A host is doubted from 0.1 s, and its stamps move by the whole lag that a grant proves. A host that is its key's home waits 140 ms for the next heartbeat before it folds an answer whose deadline is under 0.75 s away. The leader steps forward to a time that most voters show.

**What failed.** A stamp that had been moved was never corrected by the home. That had been harmless at 0.6 s, but at 0.1 s it made timely retries `overdue` in 8 of 2,000 seeds. The random runs saw it only once they stopped excusing every answer whose first try was refused.

**Cost.** Those 140 ms. Over a link of more than 0.1 s, a commit that finds its deadline passed may be folded twice, and each letter needs a voucher. A standstill of under 0.1 s still counts as a difference between clocks. So does a home's own, if it is brief and the key is crowded, or if the cluster is so large that it is pinged less often.

**Test.** `TestAnAnswerThatIsSlightlyLateDoesNotPassAfterAStandstill`. The random runs and the audit now allow 0.25 s.

**A fault of the fix.** In an overload, requests are often over 0.1 s old, so the home doubted them whenever any timeout of their key had passed, even a gap's. Each doubt turns a delegation into a lease, and one seed of `TestWaitingHostsLetAShardRecover` took 3.1 s in place of 1.8. To doubt stamps only if an instance could be answered late did not help that seed, though it is kept.
So the fix was at first undone for delegations, which were trusted for 0.6 s. A crowded key's answer then still passed 0.5 s late, as `TestACrowdedKeysLateAnswerDoesNotPassAfterAStandstill` showed.
Now a delegation is doubted from 0.1 s too, but only if it has an event of a type that some deadline concerns. No other stamp is ever read, so other delegations are never doubted.
