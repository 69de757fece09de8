# Python sealed tokens with a home-made cipher

**Found by.** Recorded by the project.

**How it showed.** By reading. Unless `cryptography` happened to be installed, AES-GCM ran in Python, with table look-ups and branches that depend on secrets.

**Cause.** The client was to have no dependencies, and Python has no cipher.

**Fix.** The client depends on `cryptography`, and its own cipher is deleted. Tokens are unchanged.

**Cost.** One dependency, which has native code.

**Test.** `test_it_installs_and_needs_only_cryptography`, and the shared vectors of sealed tokens.
