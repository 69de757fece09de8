//go:build race

package node

// spreadAtRandom has the lanes spread and return under any load, so that the race detector sees both.
const spreadAtRandom = true
