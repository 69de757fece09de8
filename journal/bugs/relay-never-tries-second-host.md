# The relay never tried the second host of its URL

**Found by.** A tester of the clients.

**How it showed.** The primary stopped answering and its standby was promoted. No event was checked in 70 s.

**Cause.** All hosts shared one deadline, which the first used up each time.

**Fix.** Unless the URL has `connect_timeout`, each host gets a share of that time, and at most half.

**Cost.** A host has at most 10 s to take a connection.

**Test.** `TestARelayGoesOnToTheNextHostIfOneIsSilent`.
