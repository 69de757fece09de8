# Adoption by pumps

## Problem

A pump sent a dead neighbour's whole file, from memory and within 30 s. That [killed small programs, and never passed a slow link](bugs/an-adoption-read-the-whole-file.md).
An adoption has to take bounded memory, go on where the last one stopped, and keep no program from exiting. It is written three times, so it should decide as little as it can.

## Options

Only the last was built. The others were weighed on paper.

| option | finding |
|---|---|
| The node reads the file through the pump, by offset. | A pump would know nothing of slots. But the drainer reads each slot's number by itself, so 500 slots on a link of 100 ms would take 50 s. |
| An ordinary line: `open` with the dead header, and bytes within `room`. | A node of `13add524` would take the writer for alive, and never end the ring, so adoption would stop during an upgrade or after a rollback. A gap longer than the room also needs a rule of its own. |
| **The same frames as before, with only the slots that are not free, in order.** | An earlier node reads that as a short file. A later one is told by the first poll that it may drain the slots as they come, and sends its progress. The socket gives the back pressure. |

A pump holds at most four slots for each of 16 lines. It opens the file for each read, since a Python program may close any descriptor, and a ring that another has delivered then shows at once.

With four dead rings of 28 MiB, a Python program stayed at its usual 30 MiB, where it had reached 200. The ring of 24 MiB on a link of 5 Mbit/s was delivered within the 6 s that its whole case took.
