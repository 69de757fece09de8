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
		s.mu.Lock()
		s.loan.rolled = max(s.loan.rolled, tail)
		s.mu.Unlock()
		if s.loan.lent.Load() { // the borrower is called too
			s.Wake()
		} else {
			s.Hurry(tail)
		}
	})
}

// appendHeard answers the rolls whose wait is over. The caller holds mu.
func (l *link) appendHeard(b []byte) []byte {
	if len(l.rolls) == 0 {
		return b
	}
	s := l.drainer
	s.mu.Lock()
	settled := s.settled()
	s.mu.Unlock()
	b = l.appendName(b) // a name that was abandoned before that position must not answer
	for len(l.rolls) > 0 && l.rolls[0].tail <= settled {
		b, l.rolls = clientproto.AppendNumber(b, clientproto.Heard, l.rolls[0].number), l.rolls[1:]
	}
	return b
}
