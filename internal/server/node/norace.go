//go:build !race

package node

const spreadAtRandom = false
