# Beginning format 7

**The problem.** A cluster of `13add524` may still have format 5, and must roll to this release. So far a program worked in two formats, and a handshake compared them.

**The choice.** The program works in formats 5 to 7, but the handshake still offers 6 and 7. Two programs that share a format also share any older one that their cluster has, so the handshake really compares releases. `13add524` reads the new preamble as it was built to. `rove upgrade finalize` goes from 5 straight to 7, and now names the nodes that are behind the newest running one, since in format 5 both releases are ahead of the cluster.

**What went.** `5a0151f3` is refused at the handshake, so the code that talked to its nodes in order to dismiss them is deleted. A cluster of that release stops once, or rolls through `13add524`.

**What lost.** Offering 5 to 7 would have let three releases mix, with nothing to test the outer two together. Requiring `finalize` first, as the last upgrade did, would have broken the promise that an unfinalized cluster can roll.
