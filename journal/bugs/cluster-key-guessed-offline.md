# The cluster key could be guessed offline

**Found by.** Recorded by the project (R33).

**How it showed.** Each TLS hello named a public key that was derived from the cluster key, so whoever recorded one could test guesses, at 100,000 rounds of
PBKDF2 with one salt for all clusters. The certificate, which anyone who connects is shown, gave the same.

**Cause.** The key authenticated the peers by way of a certificate, and a certificate is public.

**Fix.** TLS now only encrypts, with a random certificate. Inside it the nodes run a password-authenticated key exchange, with the construction of CPace, on
CIRCL's ristretto255. It is bound to the TLS session, so a proxy that ends TLS fails. A guess now takes a connection, which can try at most 32. The exchange is
put together here from the library's group, and no cryptographer has reviewed it.

**Other ways.** An HMAC of the session under the key is simpler, and hides the key from a listener. But whoever answers at a peer's address would get one to
test guesses against. It was not built.

**Cost.** A new connection takes two more exchanges, and a node takes at most 32 keys. There is one more dependency. A weak key that an earlier release has used
may have been recorded, and should be changed.

**Test.** `TestAHandshakeShowsNothingThatTheKeyDecides` (internal/server/transport) compares handshakes under equal and different keys, on the wire and inside
TLS. Without the fix it found the derived key in both. `TestOnlyTheEndsThemselvesCanProveTheKey` tries a proxy that ends TLS, and an echo.

**Rerun.** There was no script.
