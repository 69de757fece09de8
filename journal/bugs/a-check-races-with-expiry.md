# The simulator's last check raced with expiry

**Found** by `TestRandomFaults`, seed 2395, at `d1372cb5`: "looking up k39, which has 2 verdicts: no such monitor".

**The check was wrong.** It reads all verdicts, and then looks each key up. The read ended at 132.111 s, the key's `Expire` entry was applied at 132.244 s, and the lookup was answered at 132.484 s. The key was one that the run allowed to expire.

**Fix.** The rule is still that a key with no monitor has no verdicts. If such a key had some in the first read, and may expire, the check reads again after the lookups and requires that they are gone. Any other key fails as before.
The lookups can't simply come first, since a lookup prompts a monitor that is owed a verdict.
