# A node counted a client's drops twice

Recorded by the project, as a caveat in the manual. If a stream broke between a count of drops and its answer, the client sent the count again, and `rove_events_dropped_total` had it twice.

**Cause.** A count said only how many drops were new.

**Fix.** It also has the client's name and its total. A node remembers the totals of at least its latest 32,768 clients, and adds only what passes them. Earlier nodes ignore the added bytes, and earlier clients' counts are taken as before.

**What stays.** If the client goes to another node, both count those drops. Neither can know of the other, and not sending the count again could hide a drop.

**Test.** `TestRepeatedCountOfDropsCountsOnce` sends repeats on new streams. It failed with the comparison of totals taken out. There was no script.
