// Package logmodel runs the log of one shard, or of two that share their rounds, on a few machines, with the real replication package and the real
// placement planner, and checks the invariants that package replication lists at every step.
//
// The network, the disks, the clock and the control group are models. So are the tables, which are a list of
// the applied entries, and the duties of package shard: leading, reporting, copying and state recovery.
//
// Everything that happens is a Command. A run is thus a short text, whether a person wrote it, Random drew
// it or a Search found it, and Shrink can cut it down to the commands that matter.
package logmodel
