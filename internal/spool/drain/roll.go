package drain

import "rove.example/rove/internal/model/clientproto"

// maxRolls bounds the rolls that wait on one link.
const maxRolls = 64

// roll is a node's call for all that the ring had at one moment.
type roll struct{ number, tail uint64 }

// takeRoll has the roll answered once the ring is settled as far as it reaches now.
func (l *link) takeRoll(number uint64) {
	s := l.drainer
	s.ring.Tail(func(tail uint64) {
		l.mu.Lock()
		l.rolls = append(l.rolls[:min(len(l.rolls), maxRolls-1)], roll{number, tail})
		l.mu.Unlock()
		if s.loan.lent.Load() { // the borrower is called too
			s.Wake()
		} else {
			s.Hurry(tail)
		}
	})
}

// appendHeard answers the rolls whose wait is over. A ring that has lost records is never heard. The caller holds mu.
func (l *link) appendHeard(b []byte) []byte {
	if len(l.rolls) == 0 {
		return b
	}
	s := l.drainer
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.lossy && len(l.rolls) > 0 && l.rolls[0].tail <= s.settled() {
		b, l.rolls = clientproto.AppendNumber(b, clientproto.Heard, l.rolls[0].number), l.rolls[1:]
	}
	return b
}

// appendName tells the node whose ring this is, unless that has finished. The caller holds mu.
func (l *link) appendName(b []byte) []byte {
	s := l.drainer
	if l.named || !l.conn.Ages {
		return b
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.finished {
		return b
	}
	l.named = true
	return clientproto.AppendFrame(b, clientproto.Sender, []byte(s.config.Process))
}

// appendFinished precedes the item that ends the ring. Without it, the cluster reports the process's loss. The caller holds mu.
func (l *link) appendFinished(b []byte) []byte {
	s := l.drainer
	s.mu.Lock()
	defer s.mu.Unlock()
	if !l.conn.Ages || s.lossy {
		return b
	}
	l.named, s.finished = false, len(s.ledger.entries) == 1
	return clientproto.AppendFrame(b, clientproto.Finished, []byte(s.config.Process))
}
