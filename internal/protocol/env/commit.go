package env

import (
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// PortionBytes is about the most verdicts that go in one commit, so that one key cannot hold up a node or overflow a frame.
const PortionBytes = limits.VerdictBytes

// ForgottenMessage is that of the mark on a key that a reset may have lost.
const ForgottenMessage = "an operator gave up data in this monitor's shard, which may have held its earlier events"

// MonitorSetting returns the one for the cluster's format.
func (e *Env) MonitorSetting() monitor.Setting {
	switch {
	case e.View.Format < cluster.SixthFormat:
		return monitor.InFormat5
	case e.View.Format < cluster.SeventhFormat:
		return monitor.InFormat6
	}
	return monitor.InFormat7
}

// CallRoll has everyone asked for their events, if a monitor has a doubt that waits for those.
func (e *Env) CallRoll(m *monitor.Monitor) {
	if raised := m.DoubtedAt(); raised != 0 {
		e.Watermarks.WantHeard(raised)
	}
}

// AppendVerdicts drains the monitor's new verdicts onto b.
func AppendVerdicts(b []byte, m *monitor.Monitor) []byte {
	verdicts := m.Verdicts()
	for i := range verdicts {
		b = verdict.AppendBinary(b, &verdicts[i])
	}
	return b
}

// Describe fills in what a commit says of the monitor's state. c.Data is valid
// until the next call on m.
func Describe(c *peerproto.Commit, m *monitor.Monitor) {
	s := m.Summary()
	c.Deadline = s.Deadline
	if s.Ended {
		c.Flags |= peerproto.Ended
	}
	if s.Open || s.Waiting {
		c.Flags |= peerproto.Open
	}
	if s.Open || s.Waiting || m.ExpectsLostTriggers() {
		c.Triggers = m.TimedTriggers()
	}
	if s.Marked {
		c.Flags |= peerproto.Marked
	}
	if s.Forgetful {
		c.Flags |= peerproto.Forgetful
	}
	if m.HasPieces() {
		c.Flags |= peerproto.Pieced
	}
	state, keep := m.State()
	c.Keep, c.Data = keep, state[keep:]
	for _, row := range m.NewRows() {
		c.Rows = append(c.Rows, peerproto.Row(row))
	}
	first, made := m.NewPieces()
	for i, piece := range made {
		c.Pieces = append(c.Pieces, peerproto.Piece{Number: first + i, Bytes: piece})
	}
}
