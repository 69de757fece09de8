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

// Meet has this node hear an older one whose line is so related to its own. Its first message is from the side that it was on then.
// The older one has "called", or was dialled and has "spoken", or was dialled and is "silent" until it is asked.
func (c *Control) Meet(then, side, how string, dismiss func()) {
	var hear func(msg []byte)
	hear = func(msg []byte) {
		c.AnswerOlder(msg, how == "called", func(answer []byte) {
			switch q, err := openMessage(answer); {
			case err != nil:
			case bytes.Equal(answer, c.dismissal()):
				dismiss()
			case q.Kind == kindCompare:
				asked, _ := protostruct.Read[diskQuestion](q.Body)
				hear(c.messageOf(side, kindDisk, diskAnswer{Asker: asked.Asker}))
			}
		})
	}
	if how == "silent" {
		hear(nil)
		return
	}
	hear(c.messageOf(then, kindStatus, nil))
}

// MeetRecovery has this node hear what another would say, were it of the release before.
func (c *Control) MeetRecovery(older *Control) (dismissed bool) {
	m := older.newMessage(kindStatus, nil)
	c.AnswerOlder(seal(cluster.OldestFormat, &m), true, func(answer []byte) {
		if q, err := openMessage(answer); err == nil && q.Kind == kindFetch {
			m = older.newMessage(kindChanges, changeList{Changes: []state.Change{older.whole()}})
			c.AnswerOlder(seal(cluster.OldestFormat, &m), true, func(answer []byte) { dismissed = bytes.Equal(answer, c.dismissal()) })
		}
	})
	return dismissed
}

func (c *Control) messageOf(side string, k kind, body any) []byte {
	m := c.newMessage(k, body)
	switch side {
	case "earlier":
		m.Line = line{}
	case "later":
		m.Line = line{Restore: 1, Declared: m.Line.Declared + 1}
	case "recovered":
		m.Index, m.Led = m.Index+recoveryIndexes, true
	case "empty":
		m.Index = 0
	case "marked":
		m.Line.Apart = true
	case "foreign":
		m.Cluster++
	}
	return seal(cluster.OldestFormat, &m)
}

func (c *Control) TakeUnfinalizedState() {
	s := c.state.Draft()
	s.Format = cluster.OldestFormat
	c.adopt(s, nil)
}
