# Copies of a template were one database

**Found by** a tester of the clients (clients-2).

**How it showed.** Two databases from one template were listed as one. Each relay took back the other's unsealed types and answered its roll call, so up to 20 of 20 healthy parcels were `violated`.

**Cause.** The name came from `rove.id()` alone, which is a part of the schema.

**Fix.** `rove.log()` also hashes the server's identifier and the database's oid. See [the decision](../the-name-of-a-database.md).

**Cost.** Each event reads a small table twice. A restore under another name is a new database, so an operator must remove the old one from the list.

**Test.** `TestCopiesOfATemplateHaveNamesOfTheirOwn`, `TestOnlyARestoreOfTheRowsKeepsTheName` and `TestAnUpgradeKeepsTheNameOfADatabaseInUse`.
