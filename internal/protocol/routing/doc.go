// Package routing chooses the way that each frame takes to its node. It does no I/O.
//
// Most frames go direct. Between two nodes that cannot reach each other they take a detour through a third.
// A hub, which is a node with more frames than it can afford, has them bundled by a few relays.
// No frame passes more than one other node. docs/internals/routing.md has the reasons.
//
// As everywhere between nodes, frames may be lost, repeated or reordered, so no promise depends on this package.
package routing
