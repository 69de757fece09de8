package httpapi

import (
	"fmt"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

const (
	// minRation is how much is read at a time of a stream that has had to wait. The rest stays with its client.
	minRation = 16 << 10
	// unsentLimit is how many bytes of answers may wait for a client that does not read, before its frames wait too.
	unsentLimit = 64 << 10
)

// piece is what a stream takes in at once: some events of an Events frame, or a whole frame of another kind.
type piece struct {
	kind         clientproto.Kind // 0 for no piece
	header, size int              // the bytes to skip, and those to take
	events       int
	// Its sender had this favour, and could have brought so many events.
	favour, portion int
}

// ration is how much to read at a time of a stream whose piece has to wait: about its next portion.
func (p *piece) ration() int {
	return min(max(p.portion*p.size/max(p.events, 1), minRation), (1+p.favour)*minRation)
}

// Data takes in pieces while they are admitted. It implements poll.Handler.
func (l *link) Data(unused []byte) (used int, _ error) {
	var err error
	for err == nil && !l.ending {
		if l.next.kind == 0 {
			if l.next, err = l.nextPiece(unused[used:]); l.next.kind == 0 {
				break
			}
		}
		if !l.admit() {
			break
		}
		p := l.next
		l.next, used = piece{}, used+p.header+p.size
		err = l.server.takeFrame(l, p.kind, l.newFrame(unused[used-p.size:used], p.events))
	}
	if err != nil {
		l.end(err)
	} else if l.ending {
		l.conn.Pause()
	}
	return used, nil
}

// nextPiece returns the piece that data starts with, or none if too little has arrived.
func (l *link) nextPiece(data []byte) (piece, error) {
	p, left := piece{kind: clientproto.Events}, l.left
	if left == 0 {
		if len(data) < clientproto.HeaderBytes {
			return piece{}, nil
		}
		var err error
		if p.kind, left, err = parseClientHeader(data); err != nil {
			return piece{}, err
		}
		p.header, data = clientproto.HeaderBytes, data[clientproto.HeaderBytes:]
	}
	if p.kind == clientproto.Events {
		p.favour = l.takeFavour()
		p.portion = l.server.budget.portion(p.favour)
		p.size, p.events = l.wholeEvents(data[:min(left, len(data))], p.portion)
	}
	if p.events == 0 {
		if len(data) < left {
			return piece{}, nil
		}
		p.size = left // if these are events, they are malformed, and decoding says so
	}
	l.left = left - p.size
	return p, nil
}

// wholeEvents measures the events that data starts with, up to a limit.
func (l *link) wholeEvents(data []byte, limit int) (size, events int) {
	var e event.Event
	defer clear(l.arena[:]) // it points into data
	for r := codec.NewReader(data); events < limit && r.Len() > 0; size, events = len(data)-r.Len(), events+1 {
		if clientproto.ReadEvent(&r, &e, l.arena[:0]); r.Err() != nil {
			break
		}
	}
	return size, events
}

func parseClientHeader(header []byte) (clientproto.Kind, int, error) {
	kind, size, err := clientproto.ParseHeader(header)
	if err == nil && (kind == clientproto.Hello || kind == clientproto.Answers || kind == clientproto.Goodbye) {
		err = fmt.Errorf("a client may not send a frame of kind %d with %d bytes", kind, size)
	}
	return kind, size, err
}

// admit reports whether the next piece has its turn and its room. If not, reading stops until it may have.
func (l *link) admit() bool {
	if l.claim != nil { // the budget may be filling l.room
		l.conn.Pause()
		return false
	}
	switch hasTurn := l.room.unstarted > 0; {
	case l.room.bytes > 0:
		return true
	case !hasTurn && l.conn.Unsent() >= unsentLimit: // with a turn, it would hold up others
		time.AfterFunc(recheckEvery, l.granted)
	case l.next.events > 0 && !hasTurn && !l.ask(claim{events: l.next.events, favour: l.next.favour}):
	case l.ask(claim{bytes: capacityFor(l.next.size)}):
		return true
	}
	l.conn.Pause()
	return false
}

// ask makes a claim for the next piece, and reports whether it was granted at once.
func (l *link) ask(c claim) bool {
	l.mu.Lock()
	held := l.held
	l.mu.Unlock()
	c.share, c.lane, c.granted = &l.room, l.server.budget.laneFor(held+capacityFor(l.next.size)), l.granted
	if l.claim = l.server.budget.ask(c); l.claim != nil {
		l.setRation(l.next.ration())
	} else if c.events > 0 {
		l.setRation(2 * l.ration)
	}
	return l.claim == nil
}

func (l *link) setRation(bytes int) { l.ration = l.conn.Ration(bytes) }

// stopWaiting gives back what was claimed for the next piece.
func (l *link) stopWaiting() {
	if l.claim != nil {
		l.server.budget.withdraw(l.claim)
	}
	l.server.budget.release(&l.room)
}

func (l *link) grantFavour(favour int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.favour = max(l.favour, favour)
}

// takeFavour returns the favour for one piece. It fades, unless more events turn out to be late.
func (l *link) takeFavour() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	favour := l.favour
	l.favour = favour * 15 / 16
	return favour
}
