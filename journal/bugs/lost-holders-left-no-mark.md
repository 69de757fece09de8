# A monitor whose holders were destroyed was not marked

Recorded by the project (R47), which guessed that the witness had the whole state. **It was not reproduced.**

On five real nodes we wrote one event to each of several hundred keys, looked up the holders of a late one, and destroyed both with their disks just after the last acknowledgement.
After the pending timeout and 16 s, the two runs had 152 and 51 marks. That is just as many as the older keys that we had counted on that pair.
Each of the 657 other keys then got a trigger that needs its first event, and all were satisfied. So no key that went unmarked had lost its state.

The 40 youngest keys of each run were among them. We did not look up their holders, so the runs do not show whether a witness saved any.
