// Package routing chooses the way that each frame takes to its node. It does no I/O.
//
// Most frames go direct. Between two nodes that cannot reach each other they take a detour through a third.
// In a large cluster, what nobody waits for goes by ferry, and so do the frames of a node that has more than it
// can afford. docs/internals/routing.md describes them, and links to the reasons.
//
// As everywhere between nodes, frames may be lost, repeated or reordered, so no promise depends on this package.
package routing
