// Package routing chooses the way that each frame takes to its node. It does no I/O.
//
// Most frames go direct. Between two nodes that cannot reach each other they take a detour through a third.
// The frames of a node that has too many go through gateways, in bundles that many nodes share. Two invariants hold for those:
//
//   - Each link carries at most one bundle in a stride, whatever the rate.
//   - A frame arrives once, within three strides, even if any one other node or any one link fails.
//
// The reasons are in journal/one-forwarding-layer.md and journal/detours.md.
//
// As everywhere between nodes, frames may be lost, repeated or reordered, so no promise depends on this package.
package routing
