# `transaction` could end a Node.js process

Found by a tester of the clients, in a run with database faults.

**How it showed.** A service that caught every rejection died of an unhandled `error` event, after 8 to 10 rounds of `pg_terminate_backend`.

**Cause.** The connection got its listener only after `await pool.connect()`. If a new session's greeting and its end come in one read, `pg` hands it over and emits the error in the same turn.

**Fix.** The listener is added in `connect`'s callback, as `pool.query` does. A pool that only returns a promise still works. That costs nothing.

**Test.** The first test of `clients/node/test/pool.test.ts` had an uncaught error without the fix.

**Rerun.** The service lived through 292 rounds.
