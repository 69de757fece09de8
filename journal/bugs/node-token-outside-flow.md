# Node.js lost events that had no flow

Found by a reviewer of the clients, from a tester's lead.

**How it showed.** A program paid outside any flow and sent `currentToken()`. 10 of 10 releases were violated. Another paid for 30 keys in an awaited function, with no flow, and then forked a flow for each of the first 10. 9 releases were violated.

**Cause.** `currentToken()` was empty outside a flow. In the second case, a trail is kept in the async context, which reaches what a function starts but not the code that awaits it. The fork then has marks only for the process's latest 16 keys.

**Fix.** Outside a flow, `currentToken()` is a mark once any event or reply has had no flow, as `export` is after an event.

For the second case, the fork's token has [a summary](new-flow-loses-edge.md) of up to 256 such keys. That page shows why there must be a bound. Marking every fork of the process was the earlier way, and one background job then ended all judging in it.

**A failed attempt.** We passed a trail from each promise that settles to the code that awaits it, with `v8.promiseHooks`. Node.js 20 needed an `async_hooks` hook as well. The outcomes were the same on 20 and 26:

| the fork follows | hooks from the first event with no flow | hooks from the start |
|---|---|---|
| 20 awaited calls of one key each | marked | marked |
| one awaited call of 20 keys | edge lost | marked |
| a callback that resolves a promise | edge lost | marked |
| `Promise.all` of 20 calls | edge lost | edge lost |
| only a promise that it shares with a background job | left alone | marked for all keys |

Late hooks miss the `await` that is already waiting. Hooks from the start still miss `Promise.all`, and spread one job's marks to all that share a promise with it. They also cost every program, even one whose work all has flows: an `await` took 1,700 ns of CPU in place of 280 on Node.js 20, and 1,200 in place of 110 on 26, in one run each on a busy machine. So neither was kept.

**Cost.** `currentToken` belongs to no client, so `onError` does not hear of this mark.

**Test.** The first test of `clients/node/test/no-flow.test.ts` had an empty past without the fix. So did the second, for 20 keys, without the summary.

**Rerun.** The first 10 were inconclusive. So were 20 of the second case, after 50 keys.
