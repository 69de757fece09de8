# One budget for all rings

**Problem.** Each ring could take 64 MiB and two descriptors, and each line 5 MiB more, with no sum. Forty pumps took nodes past 1,500 MiB, and 300 idle programs took all 536 descriptors of a node.

**Memory.** All drainers draw on one pool, which is an eighth of `--memory`. A drainer may hold three times what is left, as a switch shares its buffers. So one ring gets three quarters, and a new one finds room beside any number that are stalled. Each may always hold 8 KiB, so none waits for another. A pump's room is a quarter of the pool divided by the lines, and doubles while a record does not fit.

| case | before | after |
|---|---|---|
| 40 pumps with 240 MB after an outage | over 1,500 MiB, under 1% judged | 206 MiB, all judged in 12 s |
| 60 dead rings of 12 MB at a start | over 512 MiB at every start | 228 MiB |
| 16 full rings beside a node with a budget of 64 MiB | 346 to 385 MiB | 88 MiB |

**Descriptors.** A ring that waits holds none. Living writers get one seat for each eight descriptors, and after that their pumps dial. Dead rings, and living ones with no URL, take turns. While any waits, an empty sender stands for them and answers no roll, since the cluster may not know their names yet.

**Costs.** A stalled key that fills its ring's share now holds up that ring's other keys, where the drainer used to read on. A drainer with no room to read all the records that an earlier one has had moved can't put them in order, so it sends those that resume a key as unsure.

**Options that lost.** None of these was built.

- Shedding stalled events at the share, and not at half of the buffer. With 60 rings, any failover would drop events that their rings have room for.
- Equal shares. Most rings are idle, and the busy one would get a thousandth.
- Not reading a pump's socket. Its polls would wait behind its bytes, so it would dial the next node and send everything again.
- Only `fdlimit`'s ceilings. An agent opens a ring's streams after its file, so a burst of rings passes any ceiling before it shows.
