package httpapi

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
)

func TestPostAcknowledgesLines(t *testing.T) {
	h := start(t)
	saved := "\xef\xbb\xbf" + strings.ReplaceAll(line("A", "paid")+"\n"+line("A", "paid"), "\n", "\r\n")
	h.contains(h.post(saved, 200), `{"acked":2}`)
	h.contains(h.post("", 200), `{"acked":0}`)
	if got := h.taken(); len(got) != 2 || got[0]+"\n" != line("A", "paid") {
		t.Errorf("submitted %q", got)
	}
}

func TestPostTakesNothingOfABadBody(t *testing.T) {
	h := start(t)
	good := line("A", "paid")
	body := h.post(good+"\n"+strings.Replace(good, `"seq":1`, `"seq":0`, 1), 400)
	h.refused(body, schema.BadEvent, 3)
	h.contains(body, "line 3", "seq")
	h.refused(h.post(good+"{", 400), schema.BadEvent, 2)
	h.refused(h.post(good+strings.Replace(good, "parcel", "pallet", 1), 400), schema.UnknownEntity, 2)
	h.refused(h.post(good+paddedLine("paid", event.MaxBytes+2), 413), schema.TooLarge, 2)
	if got := h.taken(); len(got) > 0 {
		t.Errorf("submitted %q", got)
	}
}

func TestUnknownEntityIsConfirmedFirst(t *testing.T) {
	h := start(t)
	pallet := strings.Replace(line("A", "paid"), "parcel", "pallet", 1)
	h.locked(func() { h.confirm = func() error { return request.ErrUnavailable } })
	h.refused(h.post(pallet, 503), schema.Unavailable, 0)
	h.locked(func() {
		h.confirm = func() error {
			_, err := h.PutRules(t.Context(), 0, strings.Replace(testRules, "parcel", "pallet", 1))
			return err
		}
	})
	h.post(pallet, 200)
}

func TestPostReportsConflictsAndRetries(t *testing.T) {
	h := start(t)
	h.contains(h.post(line("A", "paid")+line("B", "conflict")+line("C", "paid"), 409),
		`"acked":2`, `{"line":2,"entity":"parcel","key":"B","source":"s","seq":1}`)
	h.refused(h.post(line("B", "conflict")+line("C", "retry"), 503), schema.Unavailable, 0)
}

func TestNodeThatIsNotReadySaysWhy(t *testing.T) {
	h := start(t)
	h.get("/readyz", 200)
	h.change(func(s *Standing) { s.Ready, s.Why, s.View = false, "it waits for the other seeds", nil })
	h.contains(h.post(strings.Repeat(line("A", "paid"), 20000), 503), "not_ready", "other seeds")
	for _, path := range []string{"/readyz", "/v1/stream", "/v1/cluster", "/v1/cluster/stats", "/v1/rules", "/v1/rules/status"} {
		h.contains(h.get(path, 503), "other seeds")
	}
	h.contains(h.get("/metrics", 200), "rove_ready 0")
}

func TestBodyLimitWithAndWithoutALength(t *testing.T) {
	h := start(t)
	h.keepNoRecord()
	const lineBytes = 64 << 10
	full := strings.Repeat(paddedLine("paid", lineBytes), event.MaxBodyBytes/lineBytes)
	for _, wrap := range []func(io.Reader) io.Reader{
		func(r io.Reader) io.Reader { return r },
		func(r io.Reader) io.Reader { return io.MultiReader(r) }, // hides the length
	} {
		send := func(body string, status int) string {
			return h.send(h.request(http.MethodPost, "/v1/events", wrap(strings.NewReader(body))), status)
		}
		h.contains(send(full, 200), `{"acked":64}`)
		h.contains(send(full[:lineBytes], 200), `{"acked":1}`)
		h.refused(send(full+"\n", 413), schema.TooLarge, 0)
		h.refused(send(strings.Repeat(full, 5), 413), schema.TooLarge, 0)
	}
}

// Simple clients write the whole request before they read.
func TestRefusalsReachAClientThatWritesFirst(t *testing.T) {
	h := start(t)
	h.change(func(s *Standing) { s.Ready = false })
	conn, err := net.Dial("tcp", h.http.Listener.Addr().String())
	h.must(err)
	defer conn.Close()
	answers := bufio.NewReader(conn)
	for _, c := range []struct{ size, status int }{{event.MaxBodyBytes, 503}, {10, 503}, {4 * event.MaxBodyBytes, 413}} {
		h.must(h.request(http.MethodPost, "/v1/events", bytes.NewReader(make([]byte, c.size))).Write(conn))
		resp, err := http.ReadResponse(answers, nil)
		h.must(err)
		if h.must(resp.Body.Close()); resp.StatusCode != c.status {
			t.Errorf("%d bytes: status %d, want %d", c.size, resp.StatusCode, c.status)
		}
	}
}

func TestStuckCoreGets503AndKeepsItsBuffers(t *testing.T) {
	t.Parallel()
	h := start(t)
	h.refused(h.post(line("slow", "stall"), 503), schema.Unavailable, 0)
	for range 20 {
		h.post(line("overwrite", "paid"), 200)
	}
	h.release()
	if got := h.taken(); got[len(got)-1]+"\n" != line("slow", "stall") {
		t.Errorf("the stalled event became %s", got[len(got)-1])
	}
}

func TestBurstGets429AndLeavesRoomForOthers(t *testing.T) {
	h := start(t)
	body := strings.Repeat(paddedLine("stall", 64<<10), 64)
	var wg sync.WaitGroup
	for range 4 {
		wg.Go(func() { _, _ = h.client.Post(t.Context(), []byte(body)) })
	}
	h.eventually("four bodies are waiting", func() bool { return h.waiting() == 4*64 })
	h.refused(h.post(body, 429), schema.Busy, 0)
	h.post(line("A", "paid"), 200)
	h.release()
	wg.Wait()
}

func TestDropNoticesCountOnce(t *testing.T) {
	h := start(t)
	notice := `{"entity":"parcel","key":"A","source":"s","seq":2,"dropped":true}` + "\n"
	other := strings.Replace(notice, "A", "B", 1)
	h.post(notice+notice, 200)
	h.post(notice+other, 200)
	h.post(strings.Replace(notice, "A", "C", 1)+line("A", "retry"), 503)
	h.contains(h.get("/metrics", 200), "\nrove_events_dropped_total 2\n")
}

// postDirectly returns a function that posts a body of n events with no network.
func postDirectly(h *harness, n int) func() {
	h.keepNoRecord()
	body := strings.Repeat(`{"entity":"parcel","key":"P1","type":"scanned","source":"depot-4","seq":1,"after":{"pay-3":1},"attrs":{"note":"`+
		strings.Repeat("x", 480)+`"}}`+"\n", n)
	reader := strings.NewReader(body)
	req := h.request(http.MethodPost, "/v1/events", reader)
	return func() {
		reader.Reset(body)
		w := httptest.NewRecorder()
		if h.server.ServeHTTP(w, req); w.Code != http.StatusOK {
			h.Fatal(w.Body)
		}
	}
}

func TestPostDoesNotAllocateForEachEvent(t *testing.T) {
	if allocations := testing.AllocsPerRun(50, postDirectly(start(t), 1000)); allocations > 100 {
		t.Errorf("%v allocations for 1000 events", allocations)
	}
}

func BenchmarkPost100Events(b *testing.B) {
	post := postDirectly(start(b), 100)
	b.ReportAllocs()
	for b.Loop() {
		post()
	}
}

func TestNodeInTroubleIsNotReadyAndStillTries(t *testing.T) {
	h := start(t)
	h.change(func(s *Standing) { s.Trouble = "its disk hangs" })
	h.contains(h.get("/readyz", 503), "its disk hangs")
	h.contains(h.get("/metrics", 200), "rove_ready 0")
	h.contains(h.get("/v1/cluster", 200), `"ready":false`, "its disk hangs")
	h.post(line("A", "paid"), 200)
}

// A deadline waits only for events that the core knows of, and a retry keeps its first arrival only then.
func TestABodyThatGets429KeepsItsFirstArrival(t *testing.T) {
	escaped := strings.Replace(line("last", "paid"), "paid", `p\u0061id`, 1)
	if noted := notedOf429(t, line("first", "paid"), escaped); !slices.Equal(noted, []string{"first", "last", anyKey}) {
		t.Errorf("the core has heard of the answers %q", noted)
	}
}

// Another event may wait for it, and get missing_event before it is sent again.
func TestACauseInABodyThatGets429HoldsItsKey(t *testing.T) {
	if !slices.Contains(notedOf429(t, line("cause", "scanned"), ""), anyKey) {
		t.Error("the core has not heard that a cause may be with its sender")
	}
}

// notedOf429 has a large body with a first and a last line refused for want of room, and returns the keys that the core has heard of.
func notedOf429(t *testing.T, first, last string) (noted []string) {
	h := start(t)
	_, err := h.PutRules(t.Context(), 0, testRules+"  - {name: soon, when: cleared, expect: paid, within: 1s}\n")
	h.must(err)
	stalling := strings.Repeat(paddedLine("stall", 64<<10), 64)
	var wg sync.WaitGroup
	for i := range 4 { // in turn, so that no line moves
		wg.Go(func() { _, _ = h.client.Post(t.Context(), []byte(stalling)) })
		h.eventually("the body is waiting", func() bool { return h.waiting() == (i+1)*64 })
	}
	h.refused(h.post(first+strings.Repeat(paddedLine("cleared", 64<<10), 63)+last, 429), schema.Busy, 0)
	h.locked(func() { noted = slices.Clone(h.noted) })
	h.release()
	wg.Wait()
	return noted
}
