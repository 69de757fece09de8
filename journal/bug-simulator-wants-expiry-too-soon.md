# The simulator wanted expiry sooner than it is promised

**Found** by random runs, in seeds 5006264 and 5006582: a key had "outlived its retention".

**Cause.** The check counted on the sweep that follows its jump of the clocks. A home now expires nothing for 12 s after a stall, and that sweep fell in such a grace. The next was a quarter of the retention away, as the manual says.

**Fix.** If a key remains, the check waits for that quarter, and then requires that it is gone. Both seeds pass.
At first it waited about 40 s too long. It now looks a quarter of the retention and 24 s after the keys were due, by cluster time.

**Failed attempt.** We had a home sweep again when its grace ended. That mended one seed. In the other the shard had a new home by then, so we took it out.
