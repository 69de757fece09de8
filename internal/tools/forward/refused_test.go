package forward

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

const storedState = `{"format":1,"outcomes":"satisfied,violated,inconclusive","cursor":"`

// fussyHook fails each body that has a word in it until it is mended, and then passes such bodies on.
func fussyHook(t *testing.T, word string, fail func(http.ResponseWriter)) (Receiver, *atomic.Bool, chan string) {
	mended, accepted := new(atomic.Bool), make(chan string, 100)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); {
		case !strings.Contains(string(body), word):
		case mended.Load():
			accepted <- string(body)
		default:
			fail(w)
		}
	}))
	t.Cleanup(server.Close)
	receiver, err := NewWebhook(server.URL, "")
	must(t, err)
	return receiver, mended, accepted
}

func eachFailure(t *testing.T, test func(t *testing.T, fail func(http.ResponseWriter))) {
	t.Parallel()
	for name, fail := range map[string]func(http.ResponseWriter){
		"500":      func(w http.ResponseWriter) { w.WriteHeader(http.StatusInternalServerError) },
		"413":      func(w http.ResponseWriter) { w.WriteHeader(http.StatusRequestEntityTooLarge) },
		"hangs up": func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, fail)
		})
	}
}

func nothingSetAside(c Config) bool {
	files, _ := os.ReadDir(c.refusedDir())
	return len(files) == 0
}

func TestARefusedVerdictHoldsUpNoOthersAndIsNotLost(t *testing.T) {
	eachFailure(t, func(t *testing.T, fail func(http.ResponseWriter)) {
		receiver, mended, accepted := fussyHook(t, `"P5"`, fail)
		c := configFor(t, 1000, receiver)
		runUntil(t, c, "the others are delivered", func() bool { return storedCursor(c) == 1000 })
		mended.Store(true)
		runUntil(t, c, "the next run delivers it", func() bool { return len(accepted) > 0 && nothingSetAside(c) })
		if got, want := <-accepted, string(verdict.AppendJSON(nil, violation(5))); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	})
}

func TestARefusedNoticeHoldsUpNoVerdictAndIsNotLost(t *testing.T) {
	eachFailure(t, func(t *testing.T, fail func(http.ResponseWriter)) {
		receiver, mended, accepted := fussyHook(t, `"notice"`, fail)
		c := configFor(t, 20, receiver)
		must(t, os.WriteFile(c.CursorFile, []byte(storedState+`old"}`), 0o600))
		runUntil(t, c, "the rest is delivered", func() bool { return storedCursor(c) == 20 })
		mended.Store(true)
		runUntil(t, c, "the notice is delivered", func() bool { return len(accepted) > 0 && nothingSetAside(c) })
	})
}

func TestNothingIsSetAsideForAReceiverThatIsBusy(t *testing.T) {
	t.Parallel()
	h, receiver := newHook(t, func(string, int) int { return http.StatusTooManyRequests })
	c := configFor(t, 10, receiver)
	runUntil(t, c, "it has tried for long", func() bool { return h.count(h.tries, "P0") > patience })
	if !nothingSetAside(c) || storedCursor(c) != 0 {
		t.Error("the forwarder has gone on")
	}
}

func TestOnlyARefusedCursorIsALoss(t *testing.T) {
	t.Parallel()
	receiver, bodies := noticeHook(t, http.StatusOK)
	c := configFor(t, 20, receiver)
	secure := httptest.NewTLSServer(nil) // which answers plain HTTP with 400
	defer secure.Close()
	wrong, well := secure.Listener.Addr().String(), c.Cluster.URL()
	must(t, os.WriteFile(c.CursorFile, []byte(storedState+`10"}`), 0o600))

	var err error
	c.Cluster, err = apiclient.New(apiclient.Config{URLs: []string{wrong}})
	must(t, err)
	if err := Run(t.Context(), c); !strings.Contains(err.Error(), "HTTPS") || len(bodies) > 0 {
		t.Fatalf("the forwarder sent %d notices, and ended with %v", len(bodies), err)
	}
	c.Cluster, err = apiclient.New(apiclient.Config{URLs: []string{wrong, secure.URL, well}})
	must(t, err)
	runUntil(t, c, "the last node's verdicts are delivered", func() bool { return storedCursor(c) == 20 })
}
