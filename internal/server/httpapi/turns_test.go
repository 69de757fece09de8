package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/request"
)

// stuckReads is a backend whose reads last until they are let go.
type stuckReads struct {
	*fake
	began atomic.Int32
	letGo chan struct{}
}

func (b *stuckReads) stick() error {
	b.began.Add(1)
	<-b.letGo
	return request.ErrUnavailable
}

func (b *stuckReads) Monitor(context.Context, string, string) (request.Monitor, error) {
	return request.Monitor{}, b.stick()
}

func (b *stuckReads) Subscribe(string, request.Selection) (Subscription, error) {
	return nil, b.stick()
}

func (b *stuckReads) Ask(_ context.Context, node cluster.NodeID, _ string, _ []byte) ([]byte, error) {
	if node != b.Standing().Self {
		return nil, request.ErrUnavailable
	}
	return nil, b.stick()
}

func TestDearCallsAreFewAtOnceAndCallersThatHaveGoneDoNotQueue(t *testing.T) {
	const callers = 100
	for path, most := range map[string]int32{monitorsPath + "parcel/P/explanation": 2, monitorsPath + "parcel/P/events": 4, verdictsPath: 64} {
		t.Run(path, func(t *testing.T) {
			h := start(t)
			b := &stuckReads{fake: newFake(), letGo: make(chan struct{})}
			s := New(b, Options{})
			defer s.Close()
			gone, leave := context.WithCancel(t.Context())
			leave()
			var calls sync.WaitGroup
			defer calls.Wait()
			defer close(b.letGo)
			var refused atomic.Int32
			for range callers {
				calls.Go(func() {
					w := httptest.NewRecorder()
					if s.ServeHTTP(w, httptest.NewRequestWithContext(gone, http.MethodGet, "http://localhost"+path, nil)); w.Code == http.StatusTooManyRequests {
						refused.Add(1)
					}
				})
			}
			h.eventually("each call has begun or is refused", func() bool { return b.began.Load()+refused.Load() == callers })
			if b.began.Load() != most {
				t.Errorf("%d calls run at once", b.began.Load())
			}
		})
	}
}

func TestNoticesOfManyUnruledEntitiesShareAFilter(t *testing.T) {
	s := start(t).dial()
	names := map[string]bool{}
	for i := range 100 {
		notice := parcel("")
		notice.Entity, notice.Dropped = fmt.Sprint("P", i), true
		s.write(eventsFrame(notice))
		s.expect(uint64(i), clientproto.Refused)
		s.locked(func() {
			if names[s.filters[i].Entity] = true; !s.filters[i].Parts.Has(dropfilter.MarkOf(notice.Entity, notice.Key)) {
				t.Errorf("no filter has the key of %s", notice.Entity)
			}
		})
	}
	if len(names) > 9 {
		t.Errorf("there are %d filters", len(names))
	}
}

func TestUnfinishedFramesWaitForRoom(t *testing.T) {
	h := start(t)
	frame := clientproto.AppendFrame(nil, clientproto.Notes, make([]byte, clientproto.MaxPayload))
	var senders []*sender
	for range 20 {
		s := h.dial()
		go s.conn.Write(frame[:len(frame)-10]) //nolint:errcheck // it ends with the connection
		senders = append(senders, s)
	}
	h.eventually("some wait for room", func() bool { return h.server.ingest.Load().ForRoom >= 4 })
	small := h.dial()
	small.write(eventsFrame(parcel("paid")))
	small.expect(0, clientproto.Acked)
	for _, s := range senders {
		s.conn.Close()
	}
	small.write(frame)
	small.expect(1, clientproto.Refused)
}
