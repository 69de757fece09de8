package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/server/ingest"
)

func TestStalledEventsLeaveRoomForTheRestOfTheirStream(t *testing.T) {
	t.Parallel()
	h := start(t)
	h.keepNoRecord()
	s, big := h.dial(), parcel("paid")
	big.Attrs = []byte(`{"a":"` + strings.Repeat("x", 250<<10) + `"}`)
	const frames = 2 * ingest.BudgetBytes / (256 << 10)
	for i := range uint64(frames) {
		s.write(eventsFrame(big, parcel("detach")))
		s.expect(2*i, clientproto.Acked)
	}
	h.eventually("the last event has stalled", func() (all bool) {
		h.locked(func() { all = len(h.stalled) == frames })
		return all
	})
	h.release()
	for i := range uint64(frames) {
		s.expect(2*i+1, clientproto.Acked)
	}
	h.eventually("all room is given back", func() bool { return h.server.ingest.Load().Bytes == 0 })
}

func TestBodyKeepsOnlyWhatItsAnswerNeeds(t *testing.T) {
	t.Parallel()
	h := start(t)
	answer := make(chan string, 1)
	go func() {
		defer close(answer)
		answer <- h.post(line("stalled", "detach")+line("rival", "conflict")+paddedLine("paid", 200_000), http.StatusConflict)
	}()
	h.eventually("the body has shed its text", func() bool { return len(h.taken()) == 2 && h.server.ingest.Load().Bytes < 2000 })
	h.post(paddedLine("other", 200_000), http.StatusOK) // it may take the same buffer
	h.release()
	h.contains(<-answer, `"acked":2`, `"key":"rival"`)
	h.contains(h.taken()[3], `"key":"stalled"`)
	h.eventually("all room is given back", func() bool { return h.server.ingest.Load().Bytes == 0 })
}
