# A shard with two members withholds nothing

**Found** by the first script for that case, `TestTwoMembersKeepTheVerdictsThatTheyWithholdInTheirLog`. 20,000 random runs had not met it. It is fixed.

The third holder had lost its seat, and was heard again while the control group had no leader. The other two went on publishing on two disks.

**Cause.** A verdict that is trimmed counts as safe to show, since every keeper has it. With two members, the answer that commits an entry also trims it, before the home has looked at it.
A seat [remembered the first verdict that it had withheld](../pairs-ask-for-the-third.md), but there never was a first.

| option | outcome |
|---|---|
| Ask whether a third is heard before asking what is trimmed. | Not built. Old verdicts would be unreadable, and the third would still not get the new ones from the log. |
| Mend the seat's memory. | Not built. A backup that takes over, or a new process, would lack it. |
| Trim nothing while two commit alone and a third is heard. | Kept. What is trimmed is again safe to show, and the seat's memory is gone. |

The log grows for as long as that lasts, as it does for a keeper that is away. The planted bug is `pair-trims-what-it-withholds`.
