# Full disks

## The problem

Five nodes with disks of 400 MiB took keys until one write failed. A failed write was fatal, so that node ended, its shards were copied to the
others, and they ended too. 66 starts with a short retention did not bring them back, since a start writes. With disks 61 to 75% full, the loss
of one machine ended two more. Nothing warned.

Three things were missing: the store took a lack of room for a broken disk, intake went on to the last byte, and repair never asked whether a copy would fit.

## The design

**The store waits.** A write, create or rename that gets `ENOSPC` is repeated until it works (`store/retryingfs.go`). To the cluster that is a disk
that hangs, which it already handles. A sync is never repeated, since the kernel may have dropped its pages. A merge fails instead of waiting, and Pebble
deletes its half-written files. A merge that waited would sit on the very room that the WAL needs.

**A reserve** of 64 MiB in unnamed files is given up in eight parts when a write finds no room. It is for a disk that another program fills within
a moment. The files have no names so that no backup copies them, and so that a restart finds their room free.

**Capacity is what can still be merged.** Every checkpoint's file spans all keys, so a small store's merge rewrites all of it. The capacity therefore leaves
as much again as the tables take, up to 1 GiB, and an eighth besides. Files that a running merge has written count as free, or the level would flicker with each merge.

**Three levels in the view.** Low warns. Full stops events. Packed stops copies. Events stop before copies do, so that a full cluster can still repair a
small loss and move shards to a new node.

## Options that lost

None of these was built to the end; each fell on paper or in the simulator.

- **Refuse events whenever any keeper is full.** One machine whose disk is filled by its logs would then stop three fifths of a five-node cluster
  until its data had moved, which takes hours. Before, that node died and the cluster went on. So one keeper whose seats are moving to larger disks is overlooked.
  If it runs out, it is one failed machine. A second full keeper stops the shard, so two holders never hang together for this cause.
- **Treat a full node as away.** It needs a new meaning of "working" all through placement, and when all disks are full nothing could be read.
- **Avoid every node that is low on room.** With five full nodes and one new one, the new one would be the only home. And a small disk would be drained, look
  empty, get its share back and fill again. A disk is now given up only if the others, with equal shares, can hold a tenth more without it. That depends on capacities alone, so it does not swing.
- **Shares in proportion to capacity.** It is the better answer for mixed disks, but the ring's teams assume equal shares.

## Wrong guesses

- "Moves to a new node free enough room for the rest." With one node lost and two added, 8 of 50 simulated clusters stood still for good: three packed
  nodes each waited for another to take a copy, beside two half-empty ones. A wanted seat on a packed node is now lent to one with room (`borrowRoom`).
  That alone changed nothing, since a shard with a dead member never moved. With both changes 100 of 100 seeds recover.
- The first version decided nothing about small disks while any node had not reported, and so refused events in that moment. It now only declines to give seats back.

## Result

The same five nodes took 319,000 keys and stopped at 42 to 46% of their disks, with no node ended. Old verdicts could be read, and a retention of 20 s brought
the cluster back with no restart. With the disks at that level, the loss of a machine ended no other.
The price is that a small disk is used only to about 40%. A store that deletes by dropping whole files would need less room to merge.

To overlook a full keeper at any fill [proved wrong](bugs/events-fill-an-overlooked-disk.md).
