# A monitor that lost a piece was marked late

**Found** by a tester with recorded runs (record-2), and recorded by the project as R1 and R5. A key of 120 MB lost both holders' disks 1.5 s apart. It stayed `live` with no verdict until an event read its values.

**Cause.** State recovery gave up pieces without their monitor.

**Fix.** [Earlier work](../lost-pieces.md) has the new home look for such monitors and mark them. We reran the script before any other change, and it held: the key had `state_lost` with no event or query.
The loss itself stays, since both disks with the pieces are gone.

**Cost.** Monitors with pieces wait for that search after a recovery.

**Tests.** Those of `lost_pieces_test.go`, which that entry says failed before the change. `TestSeedsOfStateRecovery` is back. Runs have shifted since its seeds were found, so it passes and proves little by itself.
