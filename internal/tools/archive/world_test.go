package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/storage/tracelog"
	"rove.example/rove/internal/tools/apiclient"
)

const orderRules = `entity: order
ends: [shipped]
rules:
  - {name: paid-first, when: shipped, require: captured}
`

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// world stands for a cluster. Its nodes have real trace logs.
type world struct {
	*testing.T
	client *apiclient.Client

	mu       sync.Mutex
	family   uint64
	nodes    []*machine
	verdicts []verdict.Verdict
	puts     []schema.LoggedChange
	rulesTag uint64
	// While a shard is silent, streams give only cursors, and listings fail. Verdicts before expired are gone.
	silent  bool
	expired int
}

type machine struct {
	schema.RosterNode
	dir                  string
	log                  *tracelog.Split // nil while it is down
	cutOff, forgotten    bool
	stopping, endWasRead bool
}

func newWorld(t *testing.T) *world {
	w, mux := &world{T: t, family: 7, puts: []schema.LoggedChange{{Version: 1, Time: time.Now(), Change: "put", Text: orderRules}}}, http.NewServeMux()
	mux.HandleFunc(schema.ArchiveNodesPath, w.serveRoster)
	mux.HandleFunc(schema.ArchiveEventsPath, w.servePage)
	mux.HandleFunc("/v1/verdicts", w.serveVerdicts)
	mux.HandleFunc("/v1/verdicts/hold", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc(schema.ArchiveRulesPath, func(out http.ResponseWriter, r *http.Request) {
		w.mu.Lock()
		defer w.mu.Unlock()
		after, _ := strconv.Atoi(r.FormValue("after"))
		last := w.puts[len(w.puts)-1]
		now := schema.RulesInForce{Version: last.Version, Sets: map[string]string{"default": last.Text}}
		_, _ = out.Write(lineOf(schema.RulesLog{Changes: w.puts[min(after, len(w.puts)):], InForce: now}))
	})
	server := httptest.NewServer(mux)
	var err error
	w.client, err = apiclient.New(apiclient.Config{URLs: []string{server.URL}})
	must(t, err)
	t.Cleanup(func() {
		server.Close()
		for _, m := range w.nodes {
			w.stop(m)
		}
	})
	return w
}

func (w *world) serveRoster(out http.ResponseWriter, _ *http.Request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	roster := schema.Roster{Family: w.family, Cluster: w.family, LastNode: cluster.NodeID(len(w.nodes)), Timeouts: cluster.Timeouts{Pending: time.Second, Retain: time.Hour, RetainIdle: time.Hour}}
	roster.Rules, roster.RulesTag = uint64(len(w.puts)), w.rulesTag
	for _, m := range w.nodes {
		if m.Working = m.log != nil; !m.forgotten {
			roster.Nodes = append(roster.Nodes, m.RosterNode)
		}
	}
	_, _ = out.Write(lineOf(roster))
}

func (w *world) servePage(out http.ResponseWriter, r *http.Request) {
	var call schema.TraceCall
	if json.NewDecoder(r.Body).Decode(&call) != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if int(call.Node) > len(w.nodes) {
		_, _ = out.Write((&schema.TracePage{Failure: "no such node"}).Encode())
		return
	}
	m, page := w.nodes[call.Node-1], schema.TracePage{Failure: "no answer"}
	if m.log != nil && !m.cutOff {
		var err error
		if page, err = m.log.Tail(call.Cursor, func(string, string) bool { return true }); err != nil {
			page.Failure = err.Error()
		}
		if m.endWasRead = call.Ended == m.Incarnation; m.stopping && !page.More {
			page.Ended = m.Incarnation
		}
	}
	_, _ = out.Write(page.Encode())
}

func (w *world) serveVerdicts(out http.ResponseWriter, r *http.Request) {
	out.Header().Set("Content-Type", schema.VerdictsType)
	next, _ := strconv.Atoi(r.FormValue("after"))
	for r.Context().Err() == nil {
		w.mu.Lock()
		fresh, silent, expired := w.verdicts[next:], w.silent, w.expired
		w.mu.Unlock()
		switch {
		case silent && r.FormValue("follow") == "":
			http.Error(out, `{"code":"unavailable","error":"a shard is silent"}`, http.StatusServiceUnavailable)
			return
		case silent:
			fresh = nil
		case next < expired:
			http.Error(out, fmt.Sprintf(`{"code":"cursor_gone","error":"verdicts have expired","cursor":"%d"}`, expired), http.StatusGone)
			return
		}
		for i := range fresh {
			_, _ = out.Write(append(verdict.AppendJSON(nil, &fresh[i]), '\n'))
		}
		if next += len(fresh); r.FormValue("follow") == "" {
			fmt.Fprintf(out, "{\"cursor\":\"%d\",\"complete\":true}\n", next)
			return
		}
		fmt.Fprintf(out, "{\"cursor\":\"%d\"}\n", next)
		out.(http.Flusher).Flush()
		time.Sleep(5 * time.Millisecond)
	}
}

func (w *world) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *world) add() *machine {
	m := &machine{dir: filepath.Join(w.TempDir(), "trace")}
	m.ID, m.Name = cluster.NodeID(len(w.nodes)+1), fmt.Sprint("n", len(w.nodes)+1)
	w.start(m)
	w.nodes = append(w.nodes, m)
	return m
}

func (w *world) start(m *machine) {
	var err error
	m.log, err = tracelog.OpenSplit(m.dir, tracelog.Options{})
	m.Incarnation, m.stopping, m.endWasRead = rand.Uint64(), false, false
	must(w, err)
}

func (w *world) stop(m *machine) {
	if m.log != nil {
		must(w, m.log.Close())
		m.log = nil
	}
}

// leave stops a node as SIGTERM does, while an archiver runs.
func (w *world) leave(m *machine) {
	w.locked(func() { m.stopping, m.cutOff = true, false })
	w.await("a node's end has been read", func() (read bool) {
		w.locked(func() { read = m.endWasRead })
		return read
	})
	w.locked(func() { w.stop(m) })
}

func (w *world) await(what string, holds func() bool) {
	w.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			w.Fatalf("timed out waiting until %s", what)
		}
	}
}

// archiving is an archiver that can be killed.
type archiving struct {
	*world
	Config
	stop func()
}

func (w *world) archive(every time.Duration) *archiving {
	a := &archiving{world: w, Config: Config{Cluster: w.client, Dir: w.TempDir(), Log: slog.New(slog.DiscardHandler), every: every, patience: time.Minute}}
	w.Cleanup(func() { a.stop() })
	return a
}

func (a *archiving) start() {
	ctx, cancel := context.WithCancel(a.Context())
	done, config := make(chan error), a.Config
	go func() { done <- Run(ctx, config) }()
	a.stop = sync.OnceFunc(func() {
		if cancel(); <-done != nil && !a.Failed() {
			a.T.Log("the archiver ended with an error")
		}
	})
}

// kill leaves the files as they were at one moment. The summaries are copied first, so the others may have more than they count.
func (a *archiving) kill() {
	next := a.TempDir()
	for _, pattern := range []string{"*.json", "*.gz", ".seen*"} {
		for _, path := range a.files(pattern) {
			text, err := os.ReadFile(path)
			if os.IsNotExist(err) { // an archiver that has just started removes what no commit counts
				continue
			}
			must(a.T, err)
			must(a.T, os.WriteFile(filepath.Join(next, filepath.Base(path)), text, 0o600))
		}
	}
	a.stop()
	a.Dir = next
}

func (a *archiving) files(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(a.Dir, pattern))
	must(a.T, err)
	return paths
}

// catchUp returns once the archive accounts for all that has happened.
func (a *archiving) catchUp() *Archive {
	var files *Archive
	now := time.Now()
	a.await("the archive has caught up", func() bool {
		h, _ := lastHour(a.Dir, a.Part)
		files, _ = Open(a.Dir)
		return files != nil && files.InForce != nil && files.Through().After(now) && h != nil && h.Resume.Verdicts == strconv.Itoa(len(a.verdicts))
	})
	return files
}

// lines returns the events that count, and the ids of the verdicts.
func (a *Archive) lines(t *testing.T) (all []arrival, ids []string) {
	parser := newLineParser()
	for _, h := range a.parts[0].hours {
		must(t, h.whole(events).read(nil, func(line []byte) error {
			var e arrival
			err := parser.parse(line, &e)
			if e.Event = e.Clone(); err == nil {
				all = append(all, e)
			}
			return err
		}))
		must(t, h.whole(verdicts).read(nil, func(line []byte) error {
			var v verdict.Verdict
			err := v.UnmarshalJSON(line)
			if err == nil {
				ids = append(ids, v.ID())
			}
			return err
		}))
	}
	return all, ids
}

// order returns the events of one order, and the verdict on it. The shipment follows the others by an edge,
// by resuming their process, or by a reference with the answer that comes last.
func order(number int, paid bool, how int) (all []event.Event, right verdict.Verdict) {
	key := fmt.Sprint("o", number)
	add := func(typ, source string, seq uint64) *event.Event {
		all = append(all, event.Event{Entity: "order", Key: key, Type: typ, ID: event.ID{Source: source, Seq: seq}, Attrs: []byte(`{"cents":100}`)})
		return &all[len(all)-1]
	}
	last := add("placed", "shop#1", 1).ID
	right = verdict.Verdict{Entity: "order", Key: key, Outcome: verdict.Violated, Reason: verdict.NoMatch}
	if paid {
		last, right.Outcome, right.Reason = add("captured", "shop#1", 2).ID, verdict.Satisfied, verdict.Match
	}
	shipped := add("shipped", "depot", 1)
	switch how {
	case 0:
		shipped.After = []event.ID{last}
	case 1:
		shipped.Source, shipped.Resumes = "shop#2", true
	default:
		shipped.After = []event.ID{event.Reference{Writer: "shop", Call: uint64(number), Mark: 2}.ID()}
		add(event.AnswerType, "depot", 1).After = []event.ID{last}
	}
	right.Instance = verdict.Instance{Rule: "paid-first", Trigger: all[len(all)-1].ID}
	return all, right
}

// backtest returns the verdicts by their ids.
func backtest(t *testing.T, files *Archive, b *Backtest) (map[string]verdict.Verdict, error) {
	var mu sync.Mutex
	got := map[string]verdict.Verdict{}
	b.Rules, b.Reporter = files.InForce, func() func(_, _ *verdict.Verdict) {
		return func(v, _ *verdict.Verdict) {
			mu.Lock()
			defer mu.Unlock()
			if _, twice := got[v.ID()]; twice && v.Entity != GapEntity {
				t.Errorf("%v came twice", v)
			}
			got[v.ID()] = v.Clone()
		}
	}
	return got, b.Run(t.Context(), files)
}

func stored(events []event.Event) []request.Folded {
	all := make([]request.Folded, len(events))
	for i := range events {
		all[i].Event = &events[i]
	}
	return all
}
