# A session keeps its mark

[Naming the server in a transaction's own session](a-session-names-its-server.md) ended three wrong verdicts, and harmed correct programs. Its invariant stays.

## Poolers

**Problem.** The name was a setting's value. A pooler that runs `DISCARD ALL` empties that, so each start took 16 tries, and kept a transaction whose `SET TRANSACTION` then failed.
Many fresh sessions in rotation did the same. Reading the value also cost every transaction a round trip, since pgx returns rows only from a single statement.

**Choice.** The name is now the setting's own name, `rove.db_ID`. PostgreSQL never forgets that a session has had a custom setting, even after a rollback or a reset.
So `SHOW` passes exactly in sessions that once gave that name. Only its success matters, so it shares a round trip with `SET LOCAL` in Go, and with `BEGIN` in Node.js.

After a failure, `ROLLBACK AND CHAIN` keeps the pooler's session, so the session that failed is the one that gets the mark.

- Node.js then runs `COMMIT AND CHAIN`, which gives a transaction with no snapshot in the same session. It needs no loop.
- Go begins again through the driver, since a chain would silently lose a `SET LOCAL ROLE` from a wrapped driver's `BeginTx`. A try that marks a session older than the call is free, as there are only so many.
  After eight others it keeps a transaction that has its snapshot. A pooler that closes each session after one transaction gets there.

If PostgreSQL ever forgets such settings at a reset, the verdicts stay right, and those tries return.

## Tokens

**Problem.** A token that left during Go's `Begin` referred to the gate. A released client takes any reference as lossy, and a new one is unsure of all keys if the sender dies first.

**Choice.** Taking a token asks whether the transaction is over. If it is open, the token precedes any commit and needs no gate. Branches and open calls still hold the gate itself.
`Emit` still never asks. Taking a token can wait for up to a second, once, while a cancelled transaction's rollback waits for a running statement.

## What stays

After a restart, a flow that follows an earlier transaction with no events is unsure. That is now a known issue. A relay could store, for each run of the server, how far each process's tickets are known to be empty. That was not built.
