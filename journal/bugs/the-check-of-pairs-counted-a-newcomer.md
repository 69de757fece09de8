# The check of pairs counted a machine that had only just joined

**Found by** the simulator's seeds 801236 and 806897 at `52059f0b`, two of 30,000.

**How it showed.** Two nodes published a verdict alone, though one of them heard a third. That third had left for good, started again, and been admitted 2 ms before.

**Cause.** The check was wrong. It spares a machine that has yet to join, but asked that at the publication. The pair had logged the verdict before the admission, while the cluster had only two members.

**Fix.** The check asks whether the machine was a member when the verdict was logged, or has been one for the 200 ms that hearing it may take. A second reader agreed that the check was wrong, asked for those 200 ms, and saw both checks catch a planted bug in the same 10 of 90 seeds. One that only restarts stays a member, and counts as before. Both seeds pass.
