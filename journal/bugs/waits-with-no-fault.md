# Waits of about a second with no fault

Recorded by the project (R46), at 100,000 events/s. **Their cause is not known.** We had four cores of a busy machine for five real nodes and the load, which can't carry that rate.

At 12,000 events/s for 40 s, the latest verdict took 374 ms and the latest acknowledgement 513 ms. No node logged a warning, and a thread beside them was never held up for over 23 ms.
So pauses of the machine's processors do not explain those waits. We did not time the disk, which others shared. At 40,000 events/s the load fell behind its rate, which says nothing about this.
