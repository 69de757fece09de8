# A null of JSON made an event sure

**Found by** a tester of the clients (clients-5).

**How it showed.** A trigger passed `to_json(NEW) -> 'context'` for a column that was NULL. Its event was sure with no past, and 20 of 20 healthy parcels were `violated`.

**Cause.** `rove.append` took any `after` but SQL's NULL for a given one.

**Fix.** Both nulls mean that there is no token.

**Test.** `TestANullOfJSONIsNoToken`.
