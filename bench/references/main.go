// Command references measures what references cost real nodes. Orders pass through six services, in windows that
// take turns with and without references, so that both meet the same machine. Every verdict is checked.
//
//	go run ./bench/references --rate 10000
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"rove.example/rove/bench/internal/measure"
	"rove.example/rove/client"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

const rules = `entity: order
ends: [delivered]
rules:
  - {name: paid-first, when: shipped, require: placed -> paid}
  - {name: shipped-first, when: delivered, require: packed -> shipped}
`

var steps = [...]string{"placed", "paid", "packed", "shipped", "scanned", "delivered"}

const (
	stepTime = 20 * time.Millisecond
	// settle is the start of a window, which is not measured.
	settle = 200 * time.Millisecond
)

type flags struct {
	Rate         int           `default:"10000" help:"Events a second."`
	Transactions float64       `default:"0.33" help:"The share of steps that follow a transaction. Half of those have written the step before."`
	Responses    float64       `default:"0.1" help:"The share that follow a large response."`
	Windows      int           `default:"20" help:"Pairs of windows."`
	Window       time.Duration `default:"1s"`
	Nodes        int           `default:"3"`
	Kill         bool          `help:"Kill the relay's node in the middle window."`
	Stall        time.Duration `help:"Have the relay say nothing for so long, from the middle window on."`
	Profiles     string        `help:"A directory for profiles of the first node, with and without references."`
	Binary       string        `help:"The rove to run. The default is built from this tree."`
	Cores        string        `help:"The nodes' cores, for taskset."`
}

type order struct {
	key   string
	step  int
	token client.Token
	last  client.ID
	due   time.Time
}

type run struct {
	flags
	cluster  *local.Cluster
	services []*client.Client
	servers  []*writer
	relay    *writer
	queue    []order
	orders   int
	events   int

	mu              sync.Mutex
	emittedAt       map[string]time.Time // of the triggers that have no verdict yet
	waits           []time.Duration
	doubtful, wrong int
}

func main() {
	r := &run{emittedAt: map[string]time.Time{}}
	kong.Parse(&r.flags)
	if err := r.measure(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (r *run) measure(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "references")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if r.Binary == "" {
		if r.Binary, err = measure.Build(ctx, dir); err != nil {
			return err
		}
	}
	r.cluster, err = local.Start(ctx, local.Options{Binary: r.Binary, Dir: dir, Nodes: r.Nodes, Prepare: func(n *local.Node) error {
		if r.Cores != "" {
			n.Wrap = []string{"taskset", "-c", r.Cores}
		}
		return nil
	}})
	if err != nil {
		return err
	}
	defer r.cluster.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := r.connect(ctx); err != nil {
		return err
	}
	r.compare(ctx)
	for len(r.queue) > 0 {
		r.advance(true)
		time.Sleep(time.Millisecond)
	}
	time.Sleep(5*time.Second + r.Stall)
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Printf("%d events, %d verdicts missing, %d wrong, %d inconclusive\n", r.events, len(r.emittedAt), r.wrong, r.doubtful)
	if len(r.emittedAt)+r.wrong+r.doubtful > 0 {
		return errors.New("not every verdict is satisfied")
	}
	return nil
}

func (r *run) connect(ctx context.Context) error {
	api := r.cluster.Nodes[r.Nodes-1].Client()
	if _, err := api.PutRules(ctx, []byte(rules)); err != nil {
		return err
	}
	from := func(i int) []string { return slices.Concat(r.cluster.URLs()[i%r.Nodes:], r.cluster.URLs()[:i%r.Nodes]) }
	for i, step := range steps {
		service, err := client.New(client.Options{Nodes: from(i), OnError: func(error) {}})
		if err != nil {
			return err
		}
		r.services, r.servers = append(r.services, service), append(r.servers, &writer{name: step + ".AAAAAAAA", nodes: from(i)})
		go r.servers[i].run(ctx)
	}
	r.relay = &writer{name: "relay.AAAAAAAA", nodes: from(0), delay: 500 * time.Microsecond}
	go r.relay.run(ctx)
	verdicts, err := api.Verdicts(ctx, apiclient.Query{Outcomes: verdict.AllOutcomes, Follow: true})
	if err == nil {
		go r.follow(verdicts)
	}
	return err
}

func (r *run) follow(verdicts *apiclient.Verdicts) {
	for v, err := verdicts.Next(); err == nil; v, err = verdicts.Next() {
		r.mu.Lock()
		if at, ok := r.emittedAt[v.Key+v.Rule]; ok && v.Outcome == verdict.Satisfied {
			r.waits = append(r.waits, time.Since(at))
		} else if v.Outcome == verdict.Inconclusive {
			r.doubtful++
		} else {
			r.wrong++
		}
		delete(r.emittedAt, v.Key+v.Rule)
		r.mu.Unlock()
	}
}

// tally is the sum of all windows of one kind.
type tally struct {
	events  int
	metrics map[string]float64
	waits   []time.Duration
}

const cpu = "process_cpu_seconds_total"

// compare prints a line for each kind of window, and the quartiles of the pairs' ratios.
func (r *run) compare(ctx context.Context) {
	var ratios []float64
	tallies := [2]tally{{metrics: map[string]float64{}}, {metrics: map[string]float64{}}}
	r.load(3*time.Second, true)
	for pair := range r.Windows {
		without := r.window(ctx, &tallies[0], false)
		if r.Kill && pair == r.Windows/2 {
			time.AfterFunc(settle+r.Window/4, r.cluster.Nodes[0].Kill)
		}
		if pair == r.Windows/2 {
			r.relay.stall(r.Stall)
		}
		ratios = append(ratios, 100*r.window(ctx, &tallies[1], true)/without-100)
	}
	for i, t := range tallies {
		per := func(name string) float64 { return t.metrics[name] / float64(t.events) }
		wait := func(share float64) time.Duration {
			return t.waits[int(share*float64(len(t.waits)-1))].Round(10 * time.Microsecond)
		}
		t.waits = append(t.waits, 0)
		slices.Sort(t.waits)
		fmt.Printf("%-7s references, per event: %5.1f µs, %.2f frames, %.2f commits, %.2f questions, %.4f late; verdicts p50 %v, p99 %v, max %v\n", [2]string{"without", "with"}[i],
			1e6*per(cpu), per("rove_peer_frames_sent_total"), per("rove_commits_total"), per("rove_questions_total"), per("rove_late_answers_total"), wait(0.5), wait(0.99), wait(1))
	}
	slices.Sort(ratios)
	fmt.Printf("references add %.1f%% to the nodes' CPU (quartiles %.1f and %.1f)\n", ratios[len(ratios)/2], ratios[len(ratios)/4], ratios[len(ratios)*3/4])
}

// window adds one to a tally, and returns the nodes' CPU time for an event.
func (r *run) window(ctx context.Context, t *tally, refer bool) float64 {
	r.load(settle, refer)
	r.profile(ctx, refer)
	before, events, spent := r.read(ctx), r.events, t.metrics[cpu]
	r.takeWaits()
	r.load(r.Window, refer)
	t.events, t.waits = t.events+r.events-events, append(t.waits, r.takeWaits()...)
	for node, metrics := range r.read(ctx) {
		for name, value := range metrics {
			t.metrics[name] += value - before[node][name]
		}
	}
	return (t.metrics[cpu] - spent) / float64(r.events-events)
}

func (r *run) profile(ctx context.Context, refer bool) {
	if r.Profiles == "" {
		return
	}
	go func() {
		response, err := http.Get(fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", r.cluster.Nodes[0].URL, r.Window.Seconds())) //nolint:noctx // it ends with the window
		if err == nil && ctx.Err() == nil {
			defer response.Body.Close()
			profile, _ := io.ReadAll(response.Body)
			err = os.WriteFile(filepath.Join(r.Profiles, fmt.Sprint("references-", refer, ".pprof")), profile, 0o644)
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, "no profile:", err)
		}
	}()
}

func (r *run) takeWaits() (waits []time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	waits, r.waits = r.waits, nil
	return waits
}

func (r *run) read(ctx context.Context) map[string]map[string]float64 {
	all := map[string]map[string]float64{}
	for _, n := range r.cluster.Nodes {
		if !n.Running() {
			continue
		}
		if metrics, err := n.Client().Metrics(ctx); err == nil {
			all[n.Name] = metrics
		}
	}
	return all
}

// load starts orders at random times, at the rate.
func (r *run) load(span time.Duration, refer bool) {
	for next, end := time.Now(), time.Now().Add(span); next.Before(end); time.Sleep(100 * time.Microsecond) {
		for ; next.Before(time.Now()); next = next.Add(time.Duration(rand.ExpFloat64() * float64(len(steps)) * 1e9 / float64(r.Rate))) {
			r.orders++
			r.emit(order{key: "order-" + strconv.Itoa(r.orders)}, refer)
		}
		r.advance(refer)
	}
}

func (r *run) advance(refer bool) {
	for ; len(r.queue) > 0 && r.queue[0].due.Before(time.Now()); r.queue = r.queue[1:] {
		r.emit(r.queue[0], refer)
	}
}

func (r *run) emit(o order, refer bool) {
	through := func(w *writer, news string) client.Token {
		token, _ := client.ParseToken(causal.Refer(w.add(news)).String())
		return token
	}
	switch x := rand.Float64(); {
	case !refer:
	case o.step == 0 && x < r.Transactions/2:
		o.token = through(r.relay, "")
	case x < r.Transactions/2:
		o.token = through(r.relay, causal.Token{}.With("order", o.key, o.last, 0).String())
	case x < r.Transactions:
		o.token = o.token.Join(through(r.relay, ""))
	case x < r.Transactions+r.Responses:
		o.token = o.token.Join(through(r.servers[rand.IntN(len(steps))], ""))
	}
	if rule, ok := map[string]string{"shipped": "paid-first", "delivered": "shipped-first"}[steps[o.step]]; ok {
		r.mu.Lock()
		r.emittedAt[o.key+rule] = time.Now()
		r.mu.Unlock()
	}
	token, receipt := r.services[o.step].EmitAfter(o.token, "order", o.key, steps[o.step])
	o.token, o.last = token, receipt.ID
	r.events++
	if o.step++; o.step < len(steps) {
		o.due = time.Now().Add(stepTime)
		r.queue = append(r.queue, o)
	}
}
