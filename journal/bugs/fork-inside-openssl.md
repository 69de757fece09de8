# A fork caught Python's sender inside OpenSSL

**Found by.** A tester of the clients.

**How it showed.** With `gunicorn --preload` and an https node, a worker never sent and never ended, in 9 of 38 starts.

**Cause.** The child inherited one of OpenSSL's locks as held. Its exit then waited for the stuck sender with no limit.

**Fix.** Each call of OpenSSL holds a lock that a fork takes first. A fork also waits for a name lookup in its first 250 ms, since the resolver has locks too. The exit's wait for the sender is bounded.

**Cost.** A fork can wait while the sender loads the trusted certificates.

**Test.** `test_a_fork_waits_until_the_sender_has_left_openssl`.
