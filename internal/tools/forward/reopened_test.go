package forward

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

// markedNode has one "*" verdict. Its stream gives that once, and its search goes by the filter.
type markedNode struct {
	mark     atomic.Pointer[verdict.Verdict]
	searches atomic.Int64
}

func (n *markedNode) resolve(as, note string, at time.Time) {
	v := *n.mark.Load()
	v.Resolution = new(verdict.Resolution{As: as, Note: note, UnixMilli: at.UnixMilli()}).Pack()
	n.mark.Store(&v)
}

func (n *markedNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/v1/cluster" {
		fmt.Fprint(w, "{}")
		return
	}
	text := verdict.AppendJSON(nil, n.mark.Load())
	if !strings.HasSuffix(r.URL.Path, "/search") {
		if w.Header().Set("Content-Type", "application/x-ndjson"); r.URL.Query().Get("after") == "" {
			fmt.Fprintf(w, "%s\n{\"cursor\":\"1\"}\n", text)
		}
		w.(http.Flusher).Flush()
		<-r.Context().Done()
		return
	}
	if filter, err := request.ParseFilter(r.URL.Query(), time.Now()); err != nil || !filter.Matches(n.mark.Load()) {
		text = nil
	}
	fmt.Fprintf(w, `{"verdicts":[%s]}`, text)
	n.searches.Add(1)
}

// received has the bodies that a receiver has got, each after its Idempotency-Key.
type received struct {
	mu    sync.Mutex
	posts [][2]string
}

func (g *received) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.posts = append(g.posts, [2]string{r.Header.Get("Idempotency-Key"), string(body)})
}

func (g *received) all() [][2]string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.posts
}

func forwardingAMark(t *testing.T, receiverAt func(url string) (Receiver, error)) (Config, *markedNode, *received) {
	n, got := new(markedNode), new(received)
	n.mark.Store(&verdict.Verdict{
		Entity: "parcel", Key: "P", Instance: verdict.Instance{Rule: verdict.Monitor},
		Outcome: verdict.Inconclusive, Reason: verdict.Conflict, UnixMilli: time.Now().Add(-48 * time.Hour).UnixMilli(),
	})
	node, other := httptest.NewServer(n), httptest.NewServer(got)
	t.Cleanup(node.Close)
	t.Cleanup(other.Close)
	receiver, err := receiverAt(other.URL)
	must(t, err)
	c := configFor(t, 0, receiver)
	c.remindEvery = 30 * time.Millisecond
	c.Cluster, err = apiclient.New(apiclient.Config{URLs: []string{node.URL}})
	must(t, err)
	return c, n, got
}

func TestAWebhookGetsEachReopeningOnce(t *testing.T) {
	t.Parallel()
	c, n, got := forwardingAMark(t, func(url string) (Receiver, error) { return NewWebhook(url, "") })
	runUntil(t, c, "the mark is delivered", func() bool { return storedCursor(c) == 1 })
	before := len(got.all())
	n.resolve("", "state_lost", time.Now().Add(-clockSlack/2)) // while the forwarder is down, by a clock that is behind
	enough := n.searches.Load() + 5
	runUntil(t, c, "it has searched a few times", func() bool { return n.searches.Load() >= enough })
	if posts := got.all(); len(posts) != before+1 || posts[before][0] == posts[0][0] || !strings.Contains(posts[before][1], `"reopened":{"note":"state_lost"`) {
		t.Errorf("the webhook has got %q", posts)
	}
}

func TestTheAlertOfAReopenedMarkFiresAgainUntilItIsResolved(t *testing.T) {
	t.Parallel()
	c, n, got := forwardingAMark(t, func(url string) (Receiver, error) { return NewAlertmanager(url, "", "", time.Hour) })
	// await runs until a reminder and the post before it agree with what is wanted.
	await := func(what string, fires bool) {
		before := len(got.all())
		runUntil(t, c, what, func() bool {
			posts := got.all()
			if len(posts) < before+3 {
				return false
			}
			for _, post := range posts[len(posts)-2:] {
				var alerts []alert
				if json.Unmarshal([]byte(post[1]), &alerts) != nil || len(alerts) != 1 || alerts[0].EndsAt.After(time.Now()) != fires {
					return false
				}
			}
			return storedCursor(c) == 1
		})
	}
	await("the alert fires", true)
	for range 2 {
		n.resolve("accepted", "", time.Now())
		await("it has ended", false)
		n.resolve("", "state_lost", time.Now())
		await("it fires again", true)
	}
}
