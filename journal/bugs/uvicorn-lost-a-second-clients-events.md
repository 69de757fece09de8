# uvicorn lost the last events of a second client, or behind a program's own handler

**Found by.** A tester of the clients.

**How it showed.** Ten of ten events at the lifespan's end were lost unmarked, if their client was not the middleware's, or if the program's handler of `SIGTERM` called uvicorn's.

**Cause.** The middleware sent only its own client's events, yet turned off the watch for all. That watch was a weak reference to uvicorn's handler, which a program's own handler hides and keeps alive.

**Fix.** All clients send just before uvicorn repeats the signal. For that, the name `signal` in `uvicorn.server` gets a stand-in, which passes all else on. No private attribute is read any more.

**Cost.** The library changes one name in another's module. If the middleware has already waited its 10 s in vain, there is no second wait.

**Test.** `test_uvicorn_ends_only_once_every_client_has_sent`.
