# An earlier manual's grants did not serve a new database

Found by a tester of compatibility.

**How it showed.** With the grants of `bb9736ec`'s manual, every event failed with `permission denied for table notes`, and the relay answered for no transaction.

**Cause.** The schema copied the outbox's grants to the newer tables as it made them, when a new database has none.

**Fix.** Services and relays reach those tables through views that are open to all, and that fail unless the role may insert into the outbox, or delete from it. A relay uses the tables themselves in an earlier schema.

**What lost, on paper.** Row security would stop `pg_dump` for a role that is not the owner. A view that only hid its rows would make a relay call a transaction empty.

**Cost.** One check of a privilege for each row of a note, which was not measured.

**Test.** `TestTheGrantsOfAnEarlierManualServeANewDatabase`.
