# Two machines published alone just after one was admitted

**Found** by `TestRandomFaults`, seed 293, at `a301d09c`.

Among three nodes, the link between the leader and n3 was cut, and n2 had restarted five seconds earlier. One change admitted n2 and called n3 down. The leader reached n3 through n2 60 ms later, and by then the two had committed a verdict alone.

**We changed the check, and not the system.** The check allows 200 ms from any start for a node to be heard. It counted those from the start of n2's process, and now counts them from its admission, since a node observes nobody before that.
That is weaker: n2 had compared disks with n3 earlier, so it could have known. The promises now name the case.
At first the allowance was in `couldHear`, where it also covered the third's admission, the partner's, and the check of forks. It now covers only the one of the two that would have to hear the third, which is all that the promises except.

**Not tried.** The leader could ping the third through a joiner, and hold the admission back for a round trip. That would add to every outage in which the third is really gone.

The system has since been [fixed](../pairs-ask-for-the-third.md), and the check restored.
