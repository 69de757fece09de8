package control

import (
	"bytes"
	"testing"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

func TestADismissalIsAValidStateThatTheOlderReleaseOpens(t *testing.T) {
	sealed := (&Control{cluster: 7}).dismissal()
	m, err := openMessage(sealed)
	if err != nil || sealed[0] != cluster.OldestFormat || m.Cluster != 7 || m.Index != 0 || m.Kind != kindChanges {
		t.Fatalf("got %+v in format %d: %v", m, sealed[0], err)
	}
	list, _ := protostruct.Read[changeList](m.Body)
	if s, err := new(state.State).Apply(list.Changes[0]); err != nil || s.Format != cluster.Format {
		t.Errorf("got %+v: %v", s, err)
	}
}

// MessageOf returns a message from a line that is so related to this node's.
func (c *Control) MessageOf(side string) []byte {
	m := c.newMessage(kindStatus, nil)
	switch side {
	case "earlier":
		m.Line = line{}
	case "later":
		m.Line = line{Restore: 1, Declared: m.Line.Declared + 1}
	case "recovered":
		m.Index += recoveryIndexes
	case "marked":
		m.Line.Apart = true
	case "foreign":
		m.Cluster++
	}
	return seal(cluster.OldestFormat, &m)
}

func (c *Control) IsDismissal(msg []byte) bool { return bytes.Equal(msg, c.dismissal()) }

func (c *Control) TakeUnfinalizedState() {
	s := c.state.Draft()
	s.Format = cluster.OldestFormat
	c.adopt(s, nil)
}
