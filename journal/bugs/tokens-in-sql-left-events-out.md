# Tokens in SQL left events out

Found by testers of the clients and of the outbox. Each gave false violations with no mark.

| how it showed | cause | fix | test |
|---|---|---|---|
| A trigger that gave a token no longer followed its flow. | `rove.append` took one or the other. | It takes both. | `TestEventsFromSQLStayTiedToTheFlowThatCommitsThem` |
| The token that `rove.emit` returned forgot every other key. | It named only its own event. | It keeps the given token, less the key's last event. | `TestTheNextTokenKeepsTheOtherKeysAndStaysBounded` |
| A transaction's `Export` missed its later events. | It named only those so far. | It also has the ticket. | `TestAnExportedTokenHasItsTransactionsLaterEvents` |
| After `pg_restore --clean`, a lost ticket passed for an empty one. | The database kept its name. | The name changes when `rove.stored` is made anew. | `TestARestoreInPlaceRenamesTheDatabase` |

An exported token that is given back to `rove.emit` in its own transaction would make an event follow itself. So the row names its database, and the relay leaves those tickets out. An earlier relay makes that event unsure.

**Cost.** The reader of an exported token needs a relay or the stored note, which lasts for `--retain-idle`. The token of `rove.emit` grows with each other key, and is lossy past 128 KiB.
