# Python's emit waited while another thread wrote a token

**Found by.** A tester of the Python client.

**How it showed.** While a flow of 9,000 keys took its token, another thread's `emit` waited 0.3 to 0.4 s.

**Cause.** The token and its notes were encoded and sealed under the client's one lock.

**Fix.** A message, a request or a response takes its past under the lock, and encodes it afterwards. The slowest `emit` then took 17 ms on a busy machine.

**What stays.** Copying the past needs the lock, and the interpreter gives a waiting thread its turn only every 5 ms. A transaction's token is still written under the lock.

**Tests.** `test_an_emit_does_not_wait_while_another_thread_writes_a_token` and `test_a_header_and_its_note_are_encoded_without_the_lock`.
