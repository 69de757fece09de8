package ingest

import (
	"fmt"
	"net/http"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

const (
	// minRation is how much is read at a time of a stream that has had to wait. The rest stays with its client.
	minRation = 16 << 10
	// rationPerEvent is read for each event of a quota, if that comes to more.
	rationPerEvent = 512
	// intakeBytes bounds the events that are taken in together. The lanes begin with those while the next are checked.
	intakeBytes = 64 << 10
	// UnsentLimit is how many bytes of answers may wait for a client that does not read, before its frames wait too.
	UnsentLimit = 64 << 10
)

// intake is what a stream takes in at once: some events of an Events frame, or a whole frame of another kind.
type intake struct {
	kind         clientproto.Kind // 0 for no intake
	header, size int              // the bytes to skip, and those to take
	events       int
}

// Data takes in intakes while they are admitted. It implements poll.Handler.
func (st *Stream) Data(unused []byte) (used int, broken error) {
	defer func() {
		if cause := recover(); cause != nil {
			LogPanic(st.server.log, cause)
			broken = http.ErrAbortHandler
		}
	}()
	var err error
	if now := time.Now(); st.paused || st.conn.IsBehind(now) {
		st.transit.noteWait(now)
	}
	st.heldBack, st.paused = false, false
	for err == nil && !st.ending {
		if st.next.kind == 0 {
			st.next, err = st.nextIntake(unused[used:])
			if st.next.kind == 0 {
				break
			}
		}
		if !st.admit() {
			break
		}
		st.gotRest()
		p := st.next
		st.next, used = intake{}, used+p.header+p.size
		err = st.server.takeFrame(st, p.kind, st.newFrame(unused[used-p.size:used], p.events))
	}
	if err != nil {
		st.end(err)
	} else if st.ending {
		st.conn.Pause()
	}
	if st.next.kind == 0 && !st.heldBack { // it has taken all that was read
		st.backlogged = st.backlogged && (used < len(unused) || st.left > 0) // a read that ends within a frame has left more behind
		st.setRation(2 * st.ration)
	}
	st.noteLife()
	return used, nil
}

// nextIntake returns the intake that data starts with, or none if too little has arrived.
func (st *Stream) nextIntake(data []byte) (intake, error) {
	p, left := intake{kind: clientproto.Events}, st.left
	if left == 0 {
		if len(data) < clientproto.HeaderBytes {
			return intake{}, nil
		}
		var err error
		if p.kind, left, err = parseClientHeader(data); err != nil {
			return intake{}, err
		}
		p.header, data = clientproto.HeaderBytes, data[clientproto.HeaderBytes:]
	}
	if p.kind == clientproto.Events {
		allowed := st.allowed()
		if allowed == 0 {
			st.pause()
			return intake{}, nil
		}
		p.size, p.events = st.wholeEvents(data[:min(left, len(data))], allowed)
	}
	if p.events == 0 {
		if len(data) < left {
			st.awaitRest(len(data), left)
			return intake{}, nil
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
		if r.Err() != nil || events > 0 && len(data)-r.Len() > intakeBytes {
			break
		}
	}
	return size, events
}

func parseClientHeader(header []byte) (clientproto.Kind, int, error) {
	kind, size, err := clientproto.ParseHeader(header)
	if err == nil && kind.FromNode() {
		err = fmt.Errorf("a client may not send a frame of kind %d with %d bytes", kind, size)
	}
	return kind, size, err
}

// admit reports whether the next intake has its room. If not, reading stops until it may have.
func (st *Stream) admit() bool {
	switch {
	case st.claim != nil: // the budget may be filling st.room
	case st.room.amount > 0:
		return true
	case st.conn.Unsent() >= UnsentLimit:
		time.AfterFunc(recheckEvery, st.granted)
	case st.askForRoom():
		return true
	}
	st.pause()
	return false
}

// pause stops reading until the stream is granted more.
func (st *Stream) pause() {
	st.paused = true
	st.conn.Pause()
}

// askForRoom reports whether the next intake got it at once.
func (st *Stream) askForRoom() bool {
	st.mu.Lock()
	held := st.held
	st.mu.Unlock()
	bytes := capacityFor(st.next.size)
	st.claim = st.server.budget.ask(claim{share: &st.room, amount: bytes, heavy: held+bytes > LightBytes, granted: st.granted})
	if st.claim != nil {
		st.setRation(minRation)
	}
	return st.claim == nil
}

func (st *Stream) setRation(bytes int) { st.ration = st.conn.Ration(bytes) }

// stopWaiting gives back what was claimed for the next intake.
func (st *Stream) stopWaiting() {
	if st.claim != nil {
		st.server.budget.withdraw(st.claim)
	}
	st.server.budget.release(&st.room)
}
