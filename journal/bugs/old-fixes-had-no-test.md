# Six old fixes had no test

**Recorded by the project** (R50 and R51). Each test below was run with its fix taken out again.

| fix | test | without the fix |
|---|---|---|
| `977bc9c` lists a reborn monitor as unfinished. | `TestEveryWholeStateThatHasNotEndedIsNoted` | No note was made. |
| `8338a29` waits for an absent acceptor once. | `TestAnAbsentMemberIsAwaitedOnlyOnce`, from work that had not landed | The shard did not serve. |
| `e6babdc` follows referrals at a limited rate. | `TestReferralsAreFollowedAtALimitedRate`, likewise | Not run. |
| A body of no stated length waits 400 ms in all for room. | `TestABodyOfNoStatedLengthWaitsForRoomOnlyOnce` | It waited 900 ms. |
| A list of conflicts that nobody reads is given up after 10 s. | `TestConflictsThatNobodyReadsGiveTheirRoomBack` | Its room stayed taken. |
| `6ff64f2` sends readiness pings by detours. | `TestIdleNodesStayReadyWithOneLinkCut` | Two of three nodes stayed unready. |

**Three first attempts passed without their fixes.** A script that lost both holders of an ended monitor proved nothing about the index, since a home keeps the flag `Ended` through such a rebirth. So that test looks at the note itself.
A list of conflicts of 3.6 MB fitted in the sockets, and needed letters that JSON escapes. And with one link cut, nodes became ready even when their pings did not ask for a detour, so that half of `6ff64f2` is still not covered.
