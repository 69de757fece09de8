# A Python flow outlived its block

**Found by.** A tester of the clients.

**How it showed.** After a `break` out of an asynchronous generator with a flow, all later messages followed the first one's token, and 20 of 20 races passed.

**Cause.** A generator shares its caller's context. A block restored the flow only if its own was current, and the generator's still was.

**Fix.** A context lists its open blocks. One that ends takes along the later ones of suspended generators, and leaves those whose code is on the stack.

**What failed.** Ending all later blocks is simpler, but closing a generator inside a message's block would then lose that message's token.

**Cost.** Entering a block looks at its caller's frame. If no block is around it, the flow of an abandoned asynchronous generator still stays with its task.

**Test.** `test_a_block_ends_although_a_generator_has_left_its_own_open`, and `test_a_block_goes_on_although_a_generator_ends_an_earlier_one`.
