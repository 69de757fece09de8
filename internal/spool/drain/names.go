package drain

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

// A name that has finished stays so, and one that is abandoned gets a verdict. So at each loss of records a drainer
// abandons the ring's name, and goes on under the next. See journal/a-ring-changes-its-name-at-a-loss.md.

// sameLoss is how long further damage counts as the same loss. The cluster gives no name up sooner.
const sameLoss = time.Second

// naming says which of its names a ring has. Each is known by the count of the losses before it.
type naming struct {
	sending uint8 // on the streams
	reading uint8 // where the drainer reads
	lostAt  time.Duration
}

func nextName(losses uint8) uint8 { return losses%math.MaxUint8 + 1 }

func (s *Drainer) nameAfter(losses uint8) []byte {
	if losses == 0 {
		return []byte(s.config.Process)
	}
	return strconv.AppendUint([]byte(s.config.Process+"/"), uint64(losses), 10)
}

// lose opens an item for records that are missing where the ledger has come to. That is not free before a node has heard of the loss. The caller holds mu.
func (s *Drainer) lose(cause error) {
	n, now := &s.naming, s.now()
	if s.problem = fmt.Errorf("%w: %w", ErrDropped, cause); n.sending != n.reading || n.lostAt != 0 && now-n.lostAt < sameLoss {
		return
	}
	it := &item{kind: itemLoss, origin: s.ledger.read, abandons: n.reading, data: clientproto.AppendNotes(nil, s.config.Process, nil)}
	n.reading, n.lostAt = nextName(n.reading), now
	s.open(it, it.origin)
}

// appendLoss precedes the item of a loss. It gives the old name even if no node has had that yet. The caller holds mu.
func (l *link) appendLoss(b []byte, it *item) []byte {
	s := l.drainer
	s.mu.Lock()
	if s.naming.sending == it.abandons {
		s.naming.sending = nextName(it.abandons)
	}
	s.mu.Unlock()
	if !l.conn.Ages {
		return b
	}
	l.named = false
	return l.appendName(clientproto.AppendFrame(b, clientproto.Sender, s.nameAfter(it.abandons)))
}

// appendName tells the node whose ring this is, unless that has finished. The caller holds mu.
func (l *link) appendName(b []byte) []byte {
	s := l.drainer
	s.mu.Lock()
	defer s.mu.Unlock()
	if !l.conn.Ages || s.finished || l.named && l.name == s.naming.sending {
		return b
	}
	l.named, l.name = true, s.naming.sending
	return clientproto.AppendFrame(b, clientproto.Sender, s.nameAfter(l.name))
}

// appendFinished precedes the item that ends the ring. Without it, the cluster reports the process's loss. The caller holds mu.
func (l *link) appendFinished(b []byte) []byte {
	s := l.drainer
	s.mu.Lock()
	defer s.mu.Unlock()
	if !l.conn.Ages {
		return b
	}
	l.named, s.finished = false, len(s.ledger.entries) == 1
	return clientproto.AppendFrame(b, clientproto.Finished, s.nameAfter(s.naming.sending))
}
