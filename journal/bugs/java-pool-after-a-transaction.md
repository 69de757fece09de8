# A pool that was not wrapped lost edges unmarked

Java's work with no flow doubted only the keys that flows had lately heard of by name. A transaction's events reach a flow as a reference, which names no key, and a busy process overwrites a key's slot within seconds.
So `commit()` and then `CompletableFuture.runAsync` gave a false violation.

A slot now records that it has had several keys, and the table that a flow has had a reference. Any thread but `main` doubts all that those may stand for. On a busy service that comes to all keys, as in Python.

A handler for `SIGTERM` in the Python client was weighed at the same time, and not built. Python runs handlers only between the main thread's bytecodes, so a worker in a long C call would no longer die, and `Pool.terminate` would hang.
