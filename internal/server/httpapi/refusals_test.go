package httpapi

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"rove.example/rove/internal/server/ingest"
)

func (h *harness) awaitNoted(count int) {
	h.eventually(fmt.Sprint(count, " answers are noted"), func() (ok bool) {
		h.locked(func() { ok = len(h.noted) >= count })
		return ok
	})
}

func TestANodeWithNoViewNotesWhatItRefuses(t *testing.T) {
	h := start(t)
	h.change(func(s *Standing) { *s = Standing{Why: "it is starting"} })
	h.post(line("A", "paid"), 503)
	h.awaitNoted(1)
}

func TestAnUploadThatIsCutOffHasItsAnswersNoted(t *testing.T) {
	h := start(t)
	h.keepNoRecord()
	_, err := h.PutRules(t.Context(), 0, testRules+"  - {name: soon, when: cleared, expect: paid, within: 1s}\n")
	h.must(err)
	for held := ingest.LightBytes; held <= ingest.BudgetBytes; held += ingest.LightBytes {
		h.beginUpload(ingest.LightBytes, line("A", "paid")+strings.Repeat(" ", 2*firstChunk))
		h.eventually("the upload holds its room", func() bool { return h.server.ingest.Load().Bytes == held })
	}
	h.post(line("B", "cleared"), 200)
	h.awaitNoted(1)
}

func TestManyBodiesThatAreRefusedAtOnceHaveTheirAnswersNoted(t *testing.T) {
	const bodies = 60
	h := start(t)
	_, err := h.PutRules(t.Context(), 0, testRules+"  - {name: soon, when: cleared, expect: paid, within: 1s}\n")
	h.must(err)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer h.release()
	for range 4 {
		wg.Go(func() { _, _ = h.client.Post(t.Context(), []byte(strings.Repeat(paddedLine("stall", 64<<10), 64))) })
	}
	h.eventually("four bodies are waiting", func() bool { return h.waiting() == 4*64 })
	for i := range bodies {
		h.beginUpload(4<<20, line(fmt.Sprint(i), "paid")+strings.Repeat(" ", 2*firstChunk))
	}
	h.awaitNoted(bodies)
}
