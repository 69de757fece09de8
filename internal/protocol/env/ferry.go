package env

import "rove.example/rove/internal/model/cluster"

// fewestFerried is the size of the smallest cluster with a ferry. In a smaller one, messages share frames anyway.
const fewestFerried = 32

// HasFerry reports whether messages may go by ferry: see package routing.
func (e *Env) HasFerry() bool { return e.AlwaysFerry || e.Present() >= fewestFerried }

// Present is the size of the cluster.
func (e *Env) Present() int { return e.countNodes().present }

// SendBy sends a small message by ferry, or else direct.
func (e *Env) SendBy(ferry bool, to cluster.NodeID, message []byte) {
	if ferry {
		e.Out.SendPatient(to, message)
	} else {
		e.Out.Send(to, message)
	}
}
