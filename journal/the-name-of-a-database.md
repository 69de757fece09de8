# The name of a database

A cluster lists each database by `rove.log()`, and no doubt settles until a relay has answered for every listed name. So two databases must not share a name, which [copies of a template did](bugs/copies-of-a-template-were-one-database.md), and one database should keep its own.

| option | why it lost |
|---|---|
| the server's identifier and the oid alone | Every restore and `pg_upgrade` would leave a listed name with no relay, and so would this upgrade. |
| `rove.id()` and the database's name | Shards on several servers often have one name and one dump of the schema. |
| a new `rove.id()` when the schema is run in a copy | A copy need not run it, and services write before any relay starts. |
| the relay removes the old name from the list | That hides a twin whose relay is down. |

These were reasoned, and not built. We derive the name from `rove.id()`, the server and the oid, and the first relay records it in `rove.homes`. A row there counts for a database with the same name or the same place.
A dump of the schema has no rows, and a template's copy has another name and place. A restore keeps the rows and the name. The upgrade records the old name if the database has been used.

A relay that runs during a restore would find the table empty, and announce a name that then vanishes. A restore makes indexes after it has loaded the rows, so `rove.log()` refuses to derive a name until the table's index exists.

A full restore under the same name can't be told from a move, so it must not serve beside its original. Twins that an earlier release has used stay twins until an operator empties `rove.homes` in all but one.
