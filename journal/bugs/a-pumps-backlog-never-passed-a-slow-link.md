# A pump's backlog never passed a slow link

**Found** by a tester of the clients. A program had 600 events of 1 KB in its ring, and a link of 200 kbit/s. After 60 s Python had delivered none, and Java and Node.js 244 each. No key was marked.

**Cause.** A pump leaves a line whose poll has had no answer for up to 4 s. The poll waited behind frames of up to 1 MiB, so each new line sent the same frame again.

**Fix.** A frame has 16 KiB at most, and a poll follows each full one. So answers come as long as 32 kbit/s pass, and a node that takes nothing still keeps silent. It needs no change of the nodes.

**Cost.** A backlog brings 64 more polls and answers for each MiB. Frames at usual rates are smaller, and bring none.

**The same mistake elsewhere.** A node gives each frame of an adoption 10 s, and 16 adoptions that share such a link all missed that. After a failure a pump now takes one ring at a time, and one more for each that is delivered.

The tests are `TestABacklogPassesASlowLink` and `TestManyDeadRingsDoNotJamASlowLink`.
