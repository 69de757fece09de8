//go:build race

package store

// thinning makes the random tests try fewer cases, since the race detector slows the memory file system a lot.
const thinning = 20
