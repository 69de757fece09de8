# Anyone could join a load

**Found by.** A reader of the manual, which admitted it.

**How it showed.** Any caller at the port of `rove load --conduct` counted as a machine. It got the rules, and could end the run or forge a part of its report.

**Cause.** The line had no authentication.

**Fix.** Both ends prove their `ROVE_TOKEN` with the exchange that nodes use for their key, inside TLS. A conductor with no token refuses to listen beyond loopback.

**Other ways.** Sending the token, or a hash of it, would have shown it to the network or let others test guesses.

**Cost.** The conductor needs the token, and the same release as its machines.

**Test.** `TestAConductorAdmitsOnlyMachinesWithItsToken` (internal/verify/load).
