# A relay kept an old `retain-idle`

**Found by** a tester of the clients (clients-8).

**How it showed.** After a put had lowered `retain-idle`, keys that came back after their expiry got no stand-ins, and 0 of 20 violations were found.

**Cause.** A node ended its streams when any other retention fell, and a relay learns this one only from a greeting.

**Fix.** It ends them for this one too.

**Test.** `TestAShorterRetainIdleOutdatesAGreeting`.
