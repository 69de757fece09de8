package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/kestrel"
)

// localDriver sends one machine's events as the library would: on a stream for each process, which waits only for deciding events.
// It can't use the library, since no token comes from the other machines. So clocks and hints are computed.
type localDriver struct {
	*run
	ctx           context.Context
	route         route
	streams       map[uint16]*localStream // by process
	event         event.Event
	readers       sync.WaitGroup
	acked, failed atomic.Int64
}

type localEvent struct {
	encoded []byte
	kind    string
	due     time.Duration
}

// localStream is one process's. After any trouble it sends all that is unanswered again, to the next node.
type localStream struct {
	*localDriver
	mu         sync.Mutex
	conn       *clientproto.Conn // or nil
	unsent     []localEvent
	unanswered map[uint64]localEvent // by item
	nextItem   uint64
	deciding   *clientproto.TypeSet
	beat       clientproto.Metronome
	deferrable bool
	timer      *time.Timer
}

func newLocalDriver(ctx context.Context, r *run) (driver, error) {
	way, err := newRoute(r.nearestFirst(0))
	if err != nil {
		return nil, err
	}
	d := &localDriver{run: r, ctx: ctx, route: way, streams: map[uint16]*localStream{}}
	for i, process := range r.w.Fleet {
		if process.Machine == r.player.Machine {
			s := &localStream{localDriver: d, unanswered: map[uint64]localEvent{}}
			s.timer, d.streams[uint16(i)] = time.AfterFunc(kestrel.Forever, s.write), s
			d.readers.Go(s.keepConnected)
		}
	}
	return d, nil
}

func (d *localDriver) newEmitter() emitter             { return d }
func (d *localDriver) answered() (acked, failed int64) { return d.acked.Load(), d.failed.Load() }
func (d *localDriver) close()                          { d.readers.Wait() }
func (*localDriver) flush()                            {}

func (d *localDriver) emit(item kestrel.Item, due time.Duration) {
	d.w.Event(item.Parcel, item.Step, &d.event)
	d.event.Hint = hintOf(d.w, d.player.Nodes, &d.event, item)
	process := item.Parcel.Steps[item.Step].Process
	d.streams[process].add(localEvent{clientproto.AppendEvent(nil, &d.event), d.event.Type, due}, item.At >= 0)
}

// add takes an event. The run waits for those of the past, and so they are not deferrable.
func (s *localStream) add(e localEvent, deferrable bool) {
	s.mu.Lock()
	s.unsent, s.deferrable = append(s.unsent, e), s.deferrable || deferrable
	wait, lingers := s.beat.Wait(s.now())
	lingers = lingers && s.deferrable
	if lingers && len(s.unsent) == 1 {
		s.timer.Reset(wait)
	}
	s.mu.Unlock()
	if !lingers {
		s.write()
	}
}

func (s *localStream) write() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil || len(s.unsent) == 0 {
		return
	}
	var b []byte
	if s.deferrable {
		b = clientproto.AppendNumber(b, clientproto.Deferral, 1)
	}
	for _, e := range s.unsent {
		if s.deciding.Has(e.kind) {
			b = clientproto.AppendFrame(b, clientproto.Awaited, nil)
		}
		b, s.unanswered[s.nextItem] = clientproto.AppendFrame(b, clientproto.Events, e.encoded), e
		s.nextItem++
	}
	s.unsent = s.unsent[:0]
	s.timer.Stop()
	_ = s.conn.SetWriteDeadline(time.Now().Add(streamTimeout)) // the write reports a closed connection
	if _, err := s.conn.Write(b); err != nil {
		s.conn.HangUp() // its reader goes on from there
	}
}

func (s *localStream) keepConnected() {
	for node := 0; s.ctx.Err() == nil; node = (node + 1) % len(s.route.urls) {
		dialing, cancel := context.WithTimeout(s.ctx, streamTimeout)
		conn, err := clientproto.DialPaced(dialing, s.route.urls[node], s.route.token, s.route.tls)
		if cancel(); err == nil {
			err = s.use(conn)
		}
		if errors.Is(err, errRefused) {
			s.fail(err)
		}
		wait(s.ctx, retryPause)
	}
}

// use reads a connection until it fails.
func (s *localStream) use(conn *clientproto.Conn) (err error) {
	defer conn.HangUp()
	defer context.AfterFunc(s.ctx, func() { conn.HangUp() })()
	s.switchTo(conn)
	defer s.switchTo(nil)
	s.timer.Reset(0)
	var payload []byte
	for kind := clientproto.Kind(0); err == nil; {
		if kind, payload, err = clientproto.ReadFrame(conn.Reader, payload); err == nil {
			err = s.take(kind, payload)
		}
	}
	return err
}

func (s *localStream) switchTo(conn *clientproto.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, item := range slices.Sorted(maps.Keys(s.unanswered)) {
		s.unsent = append(s.unsent, s.unanswered[item])
	}
	clear(s.unanswered)
	s.conn, s.nextItem = conn, 0
}

func (s *localStream) take(kind clientproto.Kind, payload []byte) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch kind {
	case clientproto.Deciding:
		s.deciding, err = clientproto.ReadDeciding(payload)
	case clientproto.Beat:
		s.beat.Hear(payload, s.now())
	case clientproto.Answers:
		err = s.takeAnswers(payload)
	default:
		err = fmt.Errorf("the node ended the stream: %q", payload)
	}
	return err
}

func (s *localStream) takeAnswers(payload []byte) error {
	answers, err := clientproto.ReadAnswers(nil, payload)
	for _, a := range answers {
		for item := a.First; item < a.First+a.Count; item++ {
			e, awaited := s.unanswered[item]
			delete(s.unanswered, item)
			switch {
			case !awaited:
				return fmt.Errorf("the node answered item %d, which is not awaited", item)
			case a.Result == clientproto.Refused:
				return fmt.Errorf("%w: %s", errRefused, a.Cause)
			case a.Result == clientproto.Retry:
				s.unsent = append(s.unsent, e)
				s.timer.Reset(retryPause)
			case a.Result == clientproto.Conflict:
				s.failed.Add(1)
			default:
				s.acks.addSince(s.now(), e.due)
				s.acked.Add(1)
			}
		}
	}
	return err
}
