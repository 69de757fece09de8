package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// A long key is stored once for many verdicts, and spelt out in each one's JSON.
var longKey = strings.Repeat("k", 20_000)

// crowded has a monitor whose verdicts take 80 MB as JSON.
type crowded struct{ *fake }

func (crowded) Monitor(context.Context, string, string) (m request.Monitor, _ error) {
	for seq := range uint64(4000) {
		m.Verdicts = append(m.Verdicts, verdict.Verdict{Key: longKey, Instance: verdict.Instance{Trigger: event.ID{Seq: seq + 1}}})
	}
	m.VerdictsTruncated = true
	return m, nil
}

func TestALookupThatIsCutShortSaysSo(t *testing.T) {
	m, err := (&Server{backend: crowded{newFake()}, dearCalls: newDearCalls()}).monitor(t.Context(), "parcel", "k", false)
	if err != nil {
		t.Fatal(err)
	}
	text, _ := marshal(m)
	if end := string(text[len(text)-500:]); !strings.Contains(end, `"seq":4000}`) || !strings.Contains(end, `"verdicts_truncated":true`) {
		t.Errorf("it ends with %s", end)
	}
}

func TestFewLongLookupsAreAnsweredAtOnce(t *testing.T) {
	s := &Server{backend: crowded{newFake()}, dearCalls: newDearCalls()}
	for i := range 5 {
		if _, err := s.monitor(t.Context(), "parcel", longKey, false); (err == nil) != (i < 4) {
			t.Errorf("lookup %d gives %v", i, err)
		}
	}
}

// flushMeter notes the most that was written between two flushes.
type flushMeter struct {
	*httptest.ResponseRecorder
	flushed, largest int
}

func (w *flushMeter) Flush() {
	w.flushed, w.largest = w.Body.Len(), max(w.largest, w.Body.Len()-w.flushed)
}

func TestAListingHoldsLittleOfOneBatchAtOnce(t *testing.T) {
	const count = 500
	h, w := start(t), &flushMeter{ResponseRecorder: httptest.NewRecorder()}
	for range count {
		h.publish(longKey, verdict.Violated, "")
	}
	h.server.ServeHTTP(w, h.request(http.MethodGet, "/v1/verdicts", nil))
	if body := w.Body.String(); strings.Count(body, `"id"`) != count || !strings.HasSuffix(body, `"complete":true}`+"\n") || w.largest == 0 || w.largest > 2*heldBytes {
		t.Errorf("%d bytes came in parts of up to %d, and end with %s", len(body), w.largest, body[max(0, len(body)-100):])
	}
}
