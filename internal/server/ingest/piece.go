package ingest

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
	// UnsentLimit is how many bytes of answers may wait for a client that does not read, before its frames wait too.
	UnsentLimit = 64 << 10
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
func (st *Stream) Data(unused []byte) (used int, _ error) {
	var err error
	for err == nil && !st.ending {
		if st.next.kind == 0 {
			st.next, err = st.nextPiece(unused[used:])
			if st.next.kind == 0 {
				break
			}
		}
		if !st.admit() {
			break
		}
		p := st.next
		st.next, used = piece{}, used+p.header+p.size
		err = st.server.takeFrame(st, p.kind, st.newFrame(unused[used-p.size:used], p.events))
	}
	if err != nil {
		st.end(err)
	} else if st.ending {
		st.conn.Pause()
	}
	return used, nil
}

// nextPiece returns the piece that data starts with, or none if too little has arrived.
func (st *Stream) nextPiece(data []byte) (piece, error) {
	p, left := piece{kind: clientproto.Events}, st.left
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
		p.favour = st.takeFavour()
		p.portion = st.server.budget.portion(p.favour)
		p.size, p.events = st.wholeEvents(data[:min(left, len(data))], p.portion)
	}
	if p.events == 0 {
		if len(data) < left {
			return piece{}, nil
		}
		p.size = left // if these are events, they are malformed, and decoding says so
	}
	st.left = left - p.size
	return p, nil
}

// wholeEvents measures the events that data starts with, up to a limit.
func (st *Stream) wholeEvents(data []byte, limit int) (size, events int) {
	var e event.Event
	defer clear(st.arena[:]) // it points into data
	for r := codec.NewReader(data); events < limit && r.Len() > 0; size, events = len(data)-r.Len(), events+1 {
		clientproto.ReadEvent(&r, &e, st.arena[:0])
		if r.Err() != nil {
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
func (st *Stream) admit() bool {
	if st.claim != nil { // the budget may be filling st.room
		st.conn.Pause()
		return false
	}
	switch hasTurn := st.room.unstarted > 0; {
	case st.room.bytes > 0:
		return true
	case !hasTurn && st.conn.Unsent() >= UnsentLimit: // with a turn, it would hold up others
		time.AfterFunc(recheckEvery, st.granted)
	case st.next.events > 0 && !hasTurn && !st.ask(claim{events: st.next.events, favour: st.next.favour}):
	case st.ask(claim{bytes: capacityFor(st.next.size)}):
		return true
	}
	st.conn.Pause()
	return false
}

// ask makes a claim for the next piece, and reports whether it was granted at once.
func (st *Stream) ask(c claim) bool {
	st.mu.Lock()
	held := st.held
	st.mu.Unlock()
	c.share, c.lane, c.granted = &st.room, st.server.budget.laneFor(held+capacityFor(st.next.size)), st.granted
	st.claim = st.server.budget.ask(c)
	if st.claim != nil {
		st.setRation(st.next.ration())
	} else if c.events > 0 {
		st.setRation(2 * st.ration)
	}
	return st.claim == nil
}

func (st *Stream) setRation(bytes int) { st.ration = st.conn.Ration(bytes) }

// stopWaiting gives back what was claimed for the next piece.
func (st *Stream) stopWaiting() {
	if st.claim != nil {
		st.server.budget.withdraw(st.claim)
	}
	st.server.budget.release(&st.room)
}

func (st *Stream) grantFavour(favour int) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.favour = max(st.favour, favour)
}

// takeFavour returns the favour for one piece. It fades, unless more events turn out to be late.
func (st *Stream) takeFavour() int {
	st.mu.Lock()
	defer st.mu.Unlock()
	favour := st.favour
	st.favour = favour * 15 / 16
	return favour
}
