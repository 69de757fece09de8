# Mending `ends` left keys ended

**Found by.** A tester of the operator's tools.

**How it showed.** `ends: [shipped]` became `ends: [delivered]` for existing keys. Shipped parcels stayed ended, were erased early, and their deliveries gave `expired` in place of `violated`.

**Cause.** An adoption did not look at `ends`, and a header never lost that flag.

**Fix.** If `ends` loses a type, a key stays ended only if it has kept an event that is still an end.

**Cost.** A key whose end was not kept stays for the idle retention. One that gets no event takes no new rules, and is erased as before.

**Tests.** `TestAKeyIsLiveAgainOnceItsEndIsNone`.
