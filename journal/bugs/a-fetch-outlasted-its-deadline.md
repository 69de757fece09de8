# A fetch outlasted its deadline

**Found by** a tester of the clients (clients-14).

**How it showed.** On a link of 400 kbit/s, a Kafka connector read none of a backlog of 1.6 MB.

**Cause.** The client gives a whole response 15 s, and the fetch needed more each time.

**Fix.** Each read renews the connection's deadline, so only a broker's silence ends a response.

**Not chosen.** A smaller fetch still has a whole batch of records, and a longer deadline would find a dead broker later.

**Test.** `TestOnlyABrokersSilenceEndsASlowResponse`.
