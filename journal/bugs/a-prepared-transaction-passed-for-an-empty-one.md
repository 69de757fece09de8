# A prepared transaction passed for an empty one

**Found by** a tester of the clients (clients-7).

**How it showed.** A flow ran `PREPARE TRANSACTION`, freed its connection with `Rollback`, and emitted before and after `COMMIT PREPARED`. 20 of 20 parcels were `violated`.

**Cause.** The rollback marks the probe as ended. The relay saw no rows for it, and gave a final, empty answer.

**Fix.** While the database has any prepared transaction, that answer is only for now. The relay looks for those before it reads the rows. This mends every library, also those of earlier releases.

**Cost.** Meanwhile a node asks again about other transactions that were rolled back.

**Test.** `TestAPreparedTransactionIsNotTakenForOneWithNoEvents`.
