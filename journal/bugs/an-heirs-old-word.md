# An heir's old word vouched for senders that it had not heard

The simulator's random roll calls found this in 2 of 800 seeds, once a change to the ticks of idle nodes had changed their timing. It found none in the 800 before.

A node that leaves wills its senders to two heirs, and counts for 2 s more. Each node's time in the roll call was the greatest of the rounds that it took part in.
A round that had missed the leaving node therefore gave the heirs a late time. If the first round after those 2 s missed the heirs, everybody counted as heard, while an inherited sender still held an older event. A doubt could then settle too soon.

While a node that has left still counts, no other node's time now stands above its own. So each must speak again afterwards. `TestAnHeirsWordFromBeforeItsInheritanceDoesNotCount` has the sequence.
