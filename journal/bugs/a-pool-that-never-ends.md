# A Python pool that never ended, and three lost edges

This corrects [Pools of Python processes](../pools-of-processes.md).

## The hang

Six programs on three cores each opened and ended pools of three workers, with Python 3.14. Within 40 s all six hung at the end of `with Pool()`.

**Cause.** A worker's handler for `SIGTERM` only sets a flag, which Python reads between bytecodes or after an interrupted call. A signal that comes just before a wait interrupts nothing.
The worker then waits for the queue's lock, which an ending pool never gives back.

**Fix.** While the handler is in place, the interpreter also writes each signal to a pipe. A thread reads that, and repeats the signal until the handler has run.
The same six programs then ended 1,897 pools in 40 s. A worker whose program has its own pipe for signals gets no handler. The test sends the signal to another thread, which always has the race's effect.

## Results that are dropped

A carried task marks nothing in its parent, since its result has a token. Where no result came back, the parent's next event was falsely violated.

| case | now |
|---|---|
| `Process(target=rove.carry(work))`, unless it was forked | The child follows the flow, and marks its keys as a forked one does. |
| A later item of the same chunk raises | The exception carries the earlier items' tokens too. |
| An executor's task raises `SystemExit` or its like | That has a token, as other exceptions do. |
