# An idle connector stayed on a frozen node

**Found by.** A later tester of the clients and connectors.

**How it showed.** Nobody answered for its records, and 20 of 20 violations were `missing_event`.

**Cause.** A stream with nothing open expected no progress.

**Fix.** The sender asks its node's `/readyz` every second, and leaves after 5 s of failures.

**Cost.** One request a second.

**Test.** `TestAnIdleConnectorLeavesAFrozenNode`.
