# An explanation from part of a history passed for whole

A node gives only a key's newest 16 MiB, and may not answer at all. The explanation's header said so, and no cause said that a step had never happened.
But other causes were chosen among the events at hand. One said that a step came afterwards, where the whole history showed a missing link. The totals of `until` counted only what was read.

A test now cuts the oldest arrivals from 3,000 random histories. A finding must have the same kinds of cause as with all events, or say that it rests on a part. Of the findings of `require`, 66 did neither.

The answer to an event's references is logged apart from the event. If it lay in a log that was not read, its edges were reported as missing links. Such an event's past now counts as partly absent.
