# Dropped events that arrived after all froze a node

**Found by** a tester of the engine (engine-9). 512 such events held the loop for 15 to 20 s.

**Cause.** Each arrival threw away the index of which waiter needs which source, and it was built again from every edge, unsupervised.

**Fix.** The index stays. Only what follows from the remaining drops is worked out again, and all of it is supervised.

**Test.** `TestDroppedEventsThatArriveDoNotRereadEveryEdge`. The old code, given the same count of edges, did 20 million units of work against a bound of one million.

**Rerun.** Other keys waited under 0.1 s, and the body got 200 after 0.2 s.
