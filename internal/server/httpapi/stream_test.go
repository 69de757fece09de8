package httpapi

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/server/ingest"
)

// sender is the client's end of a stream.
type sender struct {
	*harness
	conn    *clientproto.Conn
	results map[uint64]clientproto.Answer
}

func (h *harness) dial() *sender {
	address, err := url.Parse(h.http.URL)
	h.must(err)
	conn, err := clientproto.Dial(h.Context(), address, testToken, h.http.Client().Transport.(*http.Transport).TLSClientConfig)
	h.must(err)
	h.must(conn.SetDeadline(time.Now().Add(40 * time.Second)))
	h.Cleanup(func() { conn.Close() })
	return &sender{h, conn, map[uint64]clientproto.Answer{}}
}

func parcel(eventType string) event.Event {
	return event.Event{Entity: "parcel", Key: "P", Type: eventType, ID: event.ID{Source: "s", Seq: 1}}
}

func eventsFrame(events ...event.Event) []byte {
	var payload []byte
	for i := range events {
		payload = clientproto.AppendEvent(payload, &events[i])
	}
	return clientproto.AppendFrame(nil, clientproto.Events, payload)
}

func (s *sender) write(frame []byte) {
	s.Helper()
	_, err := s.conn.Write(frame)
	s.must(err)
}

// expect reads until the item is answered, and fails if any item is answered twice.
func (s *sender) expect(item uint64, want clientproto.Result) string {
	s.Helper()
	for s.results[item].Count == 0 {
		kind, payload, err := clientproto.ReadFrame(s.conn.Reader, nil)
		s.must(err)
		if kind != clientproto.Answers {
			s.Fatalf("got a frame of kind %d: %s", kind, payload)
		}
		answers, err := clientproto.ReadAnswers(nil, payload)
		s.must(err)
		for _, a := range answers {
			for i := a.First; i < a.First+a.Count; i++ {
				if s.results[i].Count > 0 {
					s.Fatalf("item %d was answered twice", i)
				}
				s.results[i] = a
			}
		}
	}
	if got := s.results[item].Result; got != want {
		s.Fatalf("item %d: result %d, want %d", item, got, want)
	}
	return s.results[item].Cause
}

func (s *sender) expectGoodbye(cause string) {
	s.Helper()
	kind, payload, err := clientproto.ReadFrame(s.conn.Reader, nil)
	if err != nil || kind != clientproto.Goodbye || !strings.Contains(string(payload), cause) {
		s.Fatalf("got kind %d, %q, %v; want a goodbye with %q", kind, payload, err, cause)
	}
}

func TestStreamAnswersEachEventByItself(t *testing.T) {
	for name, listen := range map[string]func(*httptest.Server){"plain": (*httptest.Server).Start, "TLS": (*httptest.Server).StartTLS} {
		t.Run(name, func(t *testing.T) {
			s := startWith(t, Options{}, listen).dial()
			bad, unknown := parcel("paid"), parcel("paid")
			bad.Attrs, unknown.Entity = []byte("{"), "pallet"
			s.write(eventsFrame(parcel("stall"), bad, parcel("paid"), unknown, parcel("conflict"), parcel("retry")))
			s.write(eventsFrame())
			s.write(eventsFrame(parcel("paid")))
			s.contains(s.expect(1, clientproto.Refused), "attributes")
			s.expect(2, clientproto.Acked)
			s.contains(s.expect(3, clientproto.Refused), "pallet")
			s.expect(4, clientproto.Conflict)
			s.expect(5, clientproto.Retry)
			s.expect(6, clientproto.Acked)
			if s.results[0].Count > 0 {
				t.Error("the stalled event was answered")
			}
			s.release()
			s.expect(0, clientproto.Acked)
		})
	}
}

func TestStreamRefusesNothingThatMayBeGood(t *testing.T) {
	s := start(t).dial()
	unknown := parcel("paid")
	unknown.Entity = "pallet"
	s.locked(func() { s.confirm = func() error { return request.ErrUnavailable } })
	s.write(eventsFrame(unknown))
	s.expect(0, clientproto.Retry)
	s.change(func(standing *Standing) { standing.Ready = false })
	s.write(eventsFrame(parcel("paid"), unknown))
	s.expect(1, clientproto.Retry)
	s.expect(2, clientproto.Retry)
	s.expectGoodbye("not ready")
}

func TestAnOldLibraryIsRefusedByName(t *testing.T) {
	h := start(t)
	req := h.request(http.MethodGet, clientproto.Path, nil)
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", clientproto.Protocol)
	resp, err := h.http.Client().Do(req)
	h.must(err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	h.must(err)
	h.contains(resp.Status+string(body), "400", "bb9736ec or earlier", "upgrade it")
}

func TestStreamTakesDrops(t *testing.T) {
	s := start(t).dial()
	notice := parcel("")
	notice.Dropped = true
	s.write(clientproto.AppendNumber(nil, clientproto.Drops, 7))
	s.write(eventsFrame(notice))
	s.write(clientproto.AppendFilter(nil, clientproto.SplitFilter, "parcel", dropfilter.Of("parcel", "P")))
	s.write(clientproto.AppendFilter(nil, clientproto.Filter, "parcel", dropfilter.Everything))
	for item := range uint64(4) {
		s.expect(item, clientproto.Acked)
	}
	s.contains(s.get("/metrics", 200), "\nrove_events_dropped_total 7\n", "\nrove_client_streams 1\n")
	s.locked(func() {
		slices.SortFunc(s.filters, func(a, b dropfilter.Report) int { return cmp.Compare(len(b.Parts), len(a.Parts)) })
		if f := s.filters; len(f) != 2 || !f[0].Parts.Has(dropfilter.MarkOf("parcel", "P")) || !f[1].All {
			t.Error("the filter did not reach the backend")
		}
	})
}

// A drainer forgets a notice that is refused.
func TestARefusedNoticeLeavesAFilterThatAnOperatorCanEnd(t *testing.T) {
	s := start(t).dial()
	notice := parcel("")
	notice.Entity, notice.Dropped = "unruled", true
	s.write(eventsFrame(notice))
	s.expect(0, clientproto.Refused)
	s.locked(func() {
		if len(s.filters) != 1 || !s.filters[0].Parts.Has(dropfilter.MarkOf(notice.Entity, notice.Key)) {
			t.Errorf("the filters are %v", s.filters)
		}
	})
	listed := decode[schema.DropFilters](s.harness, s.get("/v1/drop-filters", 200)).Filters
	if len(listed) != 1 || listed[0].Entity != notice.Entity {
		t.Fatalf("the list is %v", listed)
	}
	s.call("POST", "/v1/drop-filters/end", "", 400)
	s.contains(s.call("POST", "/v1/drop-filters/end?id="+listed[0].ID, "", 200), `"filters":[]`)
	s.call("POST", "/v1/drop-filters/end?id="+listed[0].ID, "", 404)
}

func TestStreamEndsAtABadFrame(t *testing.T) {
	h := start(t)
	for cause, frame := range map[string][]byte{
		"unknown kind":      {0, 0, 0, 0, 99},
		"past the limit":    {255, 255, 255, 255, byte(clientproto.Events)},
		"may not send":      clientproto.AppendFrame(nil, clientproto.Goodbye, nil),
		"of kind 11":        clientproto.AppendNumber(nil, clientproto.Beat, 5),
		"unknown kind 3":    clientproto.AppendFrame(nil, 3, []byte("short")),
		"filter of 6 bytes": clientproto.AppendFilter(nil, clientproto.Filter, "parcel", []byte("zzzaaa")),
		"filter of 7 bytes": clientproto.AppendFilter(nil, clientproto.SplitFilter, "parcel", []byte{1, 5, 0, 0, 0, 0, 0}),
		"malformed":         clientproto.AppendFrame(nil, clientproto.Events, []byte{0, 200}),
		"count of drops":    clientproto.AppendFrame(nil, clientproto.Drops, nil),
	} {
		s := h.dial()
		s.write(frame)
		s.expectGoodbye(cause)
	}
	h.contains(h.get("/v1/stream", 400), clientproto.Protocol)
}

func TestBurstingStreamIsHeldBackAndOthersAreNot(t *testing.T) {
	t.Parallel()
	h := start(t)
	h.keepNoRecord()
	burst, other := h.dial(), h.dial()
	big := parcel("stall")
	big.Attrs = []byte(`{"a":"` + strings.Repeat("x", 250<<10) + `"}`)
	const frames = 2 * ingest.BudgetBytes / (256 << 10)
	go func() {
		for range frames {
			_, _ = burst.conn.Write(eventsFrame(big)) // expect notices a failure
		}
	}()
	h.eventually("the burst waits for room", func() bool {
		return h.server.ingest.Load().Bytes+(256<<10) > ingest.HeavyBytes
	})
	time.Sleep(500 * time.Millisecond) // without a cap, more would be in by now
	if used := h.server.ingest.Load().Bytes; used > ingest.BudgetBytes {
		t.Errorf("%d bytes are held", used)
	}
	other.write(eventsFrame(parcel("paid")))
	other.expect(0, clientproto.Acked)
	released := 0
	h.eventually("the whole burst is in", func() bool {
		released += h.release()
		return released == frames
	})
	for item := range uint64(frames) {
		burst.expect(item, clientproto.Acked)
	}
}

func TestStreamKeepsAnswersForASlowReader(t *testing.T) {
	t.Parallel()
	s := start(t).dial()
	bad := parcel("paid")
	bad.Entity = strings.Repeat("x", 100)
	const frames, each = 200, 500 // more answers than the sockets hold
	frame := eventsFrame(slices.Repeat([]event.Event{bad}, each)...)
	go func() {
		for range frames {
			_, _ = s.conn.Write(frame) // expect notices a failure
		}
	}()
	time.Sleep(500 * time.Millisecond)
	for item := range uint64(frames * each) {
		s.expect(item, clientproto.Refused)
	}
}

func TestCloseGivesStreamsTheirLastAnswers(t *testing.T) {
	s := start(t).dial()
	s.write(eventsFrame(parcel("stall")))
	s.eventually("the event is in", func() bool { return s.waiting() == 1 })
	go s.server.Close()
	<-s.server.ctx.Done()
	s.release()
	s.expect(0, clientproto.Acked)
	s.expectGoodbye("stopping")
	if _, err := s.conn.Reader.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("after the goodbye: %v", err)
	}
}

func BenchmarkStream100Events(b *testing.B) {
	s := start(b).dial()
	s.quiet = true
	e := parcel("scanned")
	e.Attrs = []byte(`{"note":"` + strings.Repeat("x", 480) + `"}`)
	frame, buf := eventsFrame(slices.Repeat([]event.Event{e}, 100)...), make([]byte, 1024)
	b.ReportAllocs()
	for b.Loop() {
		s.write(frame)
		_, _, err := clientproto.ReadFrame(s.conn.Reader, buf)
		s.must(err)
	}
}

func TestDeferrableStreamGetsEveryAnswer(t *testing.T) {
	t.Parallel()
	s := start(t).dial()
	s.write(clientproto.AppendNumber(nil, clientproto.Deferral, 1))
	for range 3 {
		s.write(eventsFrame(parcel("paid")))
	}
	for item := range uint64(3) {
		s.expect(item, clientproto.Acked)
	}
	s.write(clientproto.AppendNumber(eventsFrame(parcel("paid")), clientproto.Deferral, 0))
	s.expect(3, clientproto.Acked) // the frames of patience took no number
}

func TestAStreamThatIsReassuredGetsAFrameWithNoAnswers(t *testing.T) {
	t.Parallel()
	s := start(t).dial()
	s.write(eventsFrame(parcel("reassure")))
	kind, payload, err := clientproto.ReadFrame(s.conn.Reader, nil)
	s.must(err)
	if kind != clientproto.Answers || len(payload) > 0 {
		t.Errorf("got a frame of kind %d with %d bytes", kind, len(payload))
	}
}

func TestEndOfPatienceHurriesTheCore(t *testing.T) {
	t.Parallel()
	s := start(t).dial()
	s.write(clientproto.AppendNumber(nil, clientproto.Deferral, 1))
	s.write(clientproto.AppendNumber(eventsFrame(parcel("stall")), clientproto.Deferral, 0))
	s.expect(0, clientproto.Acked)
}
