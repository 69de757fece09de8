# A pair ignored a third holder that had restarted

**Found** by a tester who followed up leads. Of five voters, three held shards. One holder died, and then the two other voters. The holder restarted and talked with the pair, which went on publishing alone. All 200 such verdicts went with the pair's disks.

**Cause.** A process answered only beats for its own incarnation, and observers knew only the incarnation in the view. With no leader, no view could name the new one.

**Fix.** Every process answers every beat, and a holder's beats have its name. An observer keeps a second record for a process of that name which the view lacks. It stops a pair, but does not keep the dead process up.

**Cost.** The pair serves no new verdicts until there is a leader again, as it already did beside a third that had only been paused.

**Test.** `TestTwoStopPublishingAloneOnceTheThirdHasRestarted`, with the node's own disk and with an empty one.
