# The outbox's upgrade is one statement

This closes what [the stale `Follow`](bugs/outbox-upgrade-stale-follow.md) and [the key past the horizon](bugs/outbox-key-past-the-horizon.md) left open.

## One statement

The schema was a list of statements in a careful order, with a wait of up to a minute in the middle. A `statement_timeout` could end it there, and two runs could collide in the catalog.
It is now one `DO` block under an advisory lock. Lifting the timeout was the other way, but the operator set it to protect running programs.

The new columns of `rove.keys` need its lock, and writers queue behind that request. So it tries for 200 ms at a time. A second run under `REPEATABLE READ` has a snapshot from before the first, so each step tests the catalog's caches, never its tables.

The random part of the database's name was first a row. A restore of the rows alone then failed on its primary key, so it is a function.

The released clients' `query_to_xml` is gone from the new ones. It was never in the schema. No PostgreSQL without libxml was tried.

## A transaction that spans the upgrade

Such a transaction keeps the first release's `rove.latest` until it takes a new lock, and that function looks a long name up as it is. Waiting for those transactions can't work in one statement.
So for a week after an upgrade from `160ee38`, each event of a long name also writes a spare row under the whole name, even for a new key. The wait is deleted.
A name that no index can hold gets no spare row. That release failed every transaction with such a name, so no program that ran on it has one.

Keeping whole names in the table, with an index on their digests, would need no spare rows. It rewrites the table, and `bb9736ec` has already thrown the names away.

## A token from `rove.emit`

A function's type can't change in place. With a new function under the old name, every prepared `SELECT rove.emit(...)` fails with "cached plan must not change result type" (known from PostgreSQL's rules, not run).
So an upgraded database keeps a `rove.emit` that returns nothing, and has `rove.write` beside it. One documented step switches it.

## A key past the horizon

The second of the earlier attempts is built: silent events stand in for the forgotten numbers, and a monitor ignores one if it has the real event, or any `*`.
The row says how long its key was idle, and the node's greeting how long it keeps keys. So a new cluster in front of an old database still gives `missing_event` for recent keys.
No stand-in is sent while an older row that could be the real event waits in the outbox.

They were first `rove.join` events with no `after`, but the monitor's random tests make such joins for another purpose, so they have a type of their own.
One event for all the numbers would need a loop in the fold. One each needs two lines there, and a limit of 10,000.
Idleness counts from the upgrade, since earlier rows have no time.

## A lock that renewed nothing

One of four runs at once later failed with `function "id" already exists`. It had waited for the advisory lock, and then asked a cached catalog. PostgreSQL reads the other sessions' changes when it locks a table, and not for an advisory lock.
On a fresh connection some miss of the cache did that by chance. The statement now reads no rows of a catalog table first. That cause was read off the error and not reproduced alone; eight further runs of the test passed.
