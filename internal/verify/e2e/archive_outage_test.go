package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/archive"
	"rove.example/rove/internal/tools/local"
)

func (u *user) awaitArchive(dir string) {
	now := time.Now()
	u.eventually("the archive has caught up", func() bool {
		files, err := archive.Open(dir)
		return err == nil && files.Through().After(now)
	})
}

func (u *user) stopAll(c *local.Cluster) {
	var stopping sync.WaitGroup
	for _, n := range c.Nodes {
		stopping.Go(func() { _ = n.Stop(u.Context()) }) // a kill would leave the archive a gap
	}
	stopping.Wait()
}

func (u *user) startAllAfter(c *local.Cluster, outage time.Duration) {
	time.Sleep(outage)
	for _, n := range c.Nodes {
		u.must(n.Start())
	}
	u.must(c.WaitReady(u.Context()))
}

// pauseAllFor is no outage. The nodes then refuse the posts that have waited, and hold their keys' deadlines back.
func (u *user) pauseAllFor(c *local.Cluster, pause time.Duration) {
	for _, n := range c.Nodes {
		u.must(n.Signal(syscall.SIGSTOP))
	}
	time.Sleep(pause)
	for _, n := range c.Nodes {
		u.must(n.Signal(syscall.SIGCONT))
	}
}

// The cluster is down for longer than the rule's window, between a trigger and its answer.
func TestABacktestLeavesOutTheTimeInWhichTheClusterWasDown(t *testing.T) {
	t.Parallel()
	const within = 10 * time.Second
	u, dir := newUser(t), t.TempDir()
	c := u.cluster(local.Options{Nodes: 3})
	u.run(0, fmt.Sprintf("entity: order\nrules: [{name: answered, when: held, expect: released, within: %v}]\n", within), "rules", "put", "-", "--remove-entities")
	u.background("archive", dir)
	post := func(typ string, seq int) {
		line := fmt.Appendf(nil, `{"entity":"order","key":"o-1","type":%q,"source":"shop","seq":%d}`, typ, seq)
		_, err := c.Nodes[0].Client().Post(t.Context(), line)
		u.must(err)
	}

	u.awaitArchive(dir)
	post("held", 1)
	u.stopAll(c)
	u.startAllAfter(c, within+time.Second)
	post("released", 2)
	var live map[string]string
	u.eventually("the order is judged", func() bool {
		output, _ := u.command(t.Context(), "verdicts").Output()
		live = u.outcomesIn(string(output))
		return len(live) > 0
	})
	if got := tallyOf(live); got != "map[answered satisfied match:1]" {
		t.Fatalf("the cluster gave %s", got)
	}
	u.awaitArchive(dir)

	if output := u.run(0, "", "check", dir); !maps.Equal(u.outcomesIn(output), live) {
		t.Errorf("the backtest gives:\n%s", output)
	}
}

var outageSeed = flag.Uint64("outage-seed", 1, "the seed of the test of backtests across outages")

// Each kind of rule is there with a window that is a little or a second off too. Where the cluster's verdicts on those differ, a key is at the edge.
const (
	edgeWindow           = 4 * time.Second
	stampEdge, firesEdge = 200 * time.Millisecond, time.Second
)

var timedKinds = map[string]string{
	"plain":    "when: asked, expect: answered, within: %v",
	"any":      "when: asked, expect: answered, order: any, within: %v",
	"unlinked": "when: asked, require: answered, unlinked: {wait: %v}",
}

func timedRule(kind string, off time.Duration) string {
	return fmt.Sprint(kind, "-", (edgeWindow + off).Milliseconds())
}

// timedPost is first tried some time after its emit, and then until it is acknowledged.
type timedPost struct {
	line                  string
	emitted, delay, pause time.Duration
	statesAge             bool
	tried, answered       time.Time // of its last try
}

func (p *timedPost) try(ctx context.Context, url string, began time.Time) (acked bool) {
	p.tried = time.Now()
	call, _ := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/events", strings.NewReader(p.line)) // the URL is valid
	if p.statesAge {
		call.Header.Set(schema.AgeHeader, fmt.Sprintf("%.3f", (time.Since(began)-p.emitted).Seconds()))
	}
	answer, err := http.DefaultClient.Do(call)
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	p.answered = time.Now()
	_, err = io.Copy(io.Discard, answer.Body)
	return err == nil && answer.StatusCode == http.StatusOK
}

// randomExchange is a trigger and its answer, which may come first if it does not follow the trigger. An answer may be sent twice.
func randomExchange(r *rand.Rand, key string, span time.Duration) (posts []timedPost) {
	within := func(d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) }
	add := func(fields string, emitted time.Duration) {
		p := timedPost{line: fmt.Sprintf(`{"entity":"order","key":%q,"seq":1,%s}`, key, fields), emitted: emitted, statesAge: r.IntN(4) > 0}
		if p.pause = 200*time.Millisecond + within(time.Second); r.IntN(3) == 0 {
			p.delay = within(5 * time.Second)
		}
		posts = append(posts, p)
	}
	asked, answer := within(span), `"type":"answered","source":"bank"`
	answered := asked + within(3*edgeWindow)
	if r.IntN(2) == 0 {
		answer += `,"after":{"shop":1}`
	} else {
		answered -= edgeWindow
	}
	add(`"type":"asked","source":"shop"`, asked)
	for range 1 + r.IntN(2) {
		add(answer, answered)
	}
	return posts
}

func TestABacktestEqualsTheClusterAcrossRandomOutages(t *testing.T) {
	t.Parallel()
	const keys, span = 2000, 33 * time.Second
	u, dir, r := newUser(t), t.TempDir(), rand.New(rand.NewPCG(*outageSeed, 0))
	c, text := u.cluster(local.Options{Nodes: 3}), "entity: order\nrules:\n"
	for kind, body := range timedKinds {
		for _, off := range []time.Duration{-firesEdge, -stampEdge, 0, stampEdge, firesEdge} {
			text += fmt.Sprintf("  - {name: %s, "+body+"}\n", timedRule(kind, off), edgeWindow+off)
		}
	}
	u.run(0, text, "rules", "put", "-", "--remove-entities")
	u.background("archive", dir)
	u.awaitArchive(dir)

	var posting sync.WaitGroup
	// No try meets a node that is stopping. The cluster would forget one that it refuses then, and the archive would not.
	var stopping sync.RWMutex
	began, exchanges := time.Now(), map[string][]timedPost{}
	for i := range keys {
		key := fmt.Sprint("o-", i)
		exchanges[key] = randomExchange(r, key, span)
		for k := range exchanges[key] {
			p, url := &exchanges[key][k], c.Nodes[r.IntN(len(c.Nodes))].URL
			try := func() bool {
				stopping.RLock()
				defer stopping.RUnlock()
				return p.try(t.Context(), url, began)
			}
			posting.Go(func() {
				for time.Sleep(time.Until(began.Add(p.emitted + p.delay))); !try() && time.Since(began) < 5*time.Minute; {
					time.Sleep(p.pause)
				}
			})
		}
	}
	var restarts []time.Time
	for range 2 {
		time.Sleep(time.Duration(4000+r.IntN(4000)) * time.Millisecond)
		stopping.Lock()
		u.stopAll(c)
		stopping.Unlock()
		u.startAllAfter(c, time.Duration(r.IntN(7000))*time.Millisecond)
		restarts = append(restarts, time.Now())
	}
	time.Sleep(time.Duration(2000+r.IntN(2000)) * time.Millisecond)
	u.pauseAllFor(c, time.Duration(3000+r.IntN(2000))*time.Millisecond)
	restarts = append(restarts, time.Now())
	posting.Wait()

	type instance struct{ Key, Rule string }
	givenAt := map[instance]time.Time{}
	verdictsOf := func(args ...string) map[instance]string {
		output, _ := u.command(t.Context(), args...).Output() // the exit code depends on the verdicts
		all := map[instance]string{}
		for line := range bytes.Lines(output) {
			var v struct {
				instance
				Outcome, Reason string
				Time            time.Time
			}
			u.must(json.Unmarshal(line, &v))
			all[v.instance], givenAt[v.instance] = v.Outcome+" "+v.Reason, cmp.Or(givenAt[v.instance], v.Time)
		}
		return all
	}
	var live map[instance]string
	u.eventually("all orders are judged", func() bool {
		live = verdictsOf("verdicts")
		return len(live) >= keys*5*len(timedKinds)
	})
	time.Sleep(firesEdge)
	u.awaitArchive(dir)

	again, compared := verdictsOf("check", dir), map[string]int{}
	for key, posts := range exchanges {
		statesAge := slices.ContainsFunc(posts[1:], func(p timedPost) bool { return p.statesAge })
		followsRestart := slices.ContainsFunc(posts[1:], func(p timedPost) bool {
			return slices.ContainsFunc(restarts, func(at time.Time) bool { return p.answered.Sub(at).Abs() < limits.RefusedLease+2*firesEdge })
		})
		for kind := range timedKinds {
			i, edge := instance{key, timedRule(kind, 0)}, stampEdge
			if statesAge || kind == "unlinked" { // it also matters when the deadline fires
				edge = firesEdge
			}
			if live[instance{key, timedRule(kind, -edge)}] != live[instance{key, timedRule(kind, edge)}] {
				continue
			}
			// Deadlines that were held back fire all at once.
			if live[i] == "inconclusive overdue" && slices.ContainsFunc(posts[1:], func(p timedPost) bool {
				return p.statesAge && p.tried.Sub(givenAt[i]) < firesEdge && givenAt[i].Sub(p.answered) < firesEdge
			}) {
				continue
			}
			// An event that is past its wait counts until the deadline fires. After a restart, shards fire those at different times.
			if kind == "unlinked" && followsRestart && live[instance{key, timedRule("any", -firesEdge)}] != "satisfied match" {
				continue
			}
			if compared[kind+" "+live[i]]++; again[i] != live[i] {
				t.Errorf("%v is %q in the cluster, and %q in the backtest: %+v", i, live[i], again[i], posts)
			}
		}
	}
	if t.Log(compared); len(again) != len(live) || min(compared["plain satisfied match"], compared["any inconclusive overdue"]) < keys/50 {
		t.Errorf("the cluster gave %d verdicts, and the backtest %d", len(live), len(again))
	}
}

// The last node logs a trigger that it can't commit, and stops. The cluster counts from the retry, which states no age.
func TestABacktestLeavesOutATryThatTheClusterNeverTook(t *testing.T) {
	t.Parallel()
	const within, trigger = 3 * time.Second, `{"entity":"order","key":"o-1","type":"held","source":"shop","seq":1}` + "\n"
	u, dir := newUser(t), t.TempDir()
	c := u.cluster(local.Options{Nodes: 3})
	u.run(0, fmt.Sprintf("entity: order\nrules: [{name: answered, when: held, expect: released, within: %v}]\n", within), "rules", "put", "-", "--remove-entities")
	u.background("archive", dir)
	u.awaitArchive(dir)
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	if _, err := c.Nodes[0].Client().Post(t.Context(), []byte(trigger)); err == nil {
		t.Fatal("one node has acknowledged an event")
	}
	c.Nodes[0].Kill()
	u.startAllAfter(c, 0)
	time.Sleep(within + time.Second)
	_, err := apiclient.Retry(t.Context(), func() (schema.Acked, error) {
		return c.Nodes[0].Client().Post(t.Context(), []byte(trigger+`{"entity":"order","key":"o-1","type":"released","source":"shop","seq":2}`))
	})
	u.must(err)
	u.eventually("the cluster passes the order", func() bool {
		output, _ := u.command(t.Context(), "verdicts").Output()
		return bytes.Contains(output, []byte("satisfied"))
	})
	u.awaitArchive(dir)

	if output, _ := u.command(t.Context(), "check", dir).Output(); !bytes.Contains(output, []byte("satisfied")) { // the kills leave gaps
		t.Errorf("the backtest gives %s", tallyOf(u.outcomesIn(string(output))))
	}
}

// Both events come in time, and lie in a socket for longer than a new process's deadlines would wait.
func TestABacktestWaitsThroughALongPauseAsTheClusterDoes(t *testing.T) {
	t.Parallel()
	const wait, pause = 5 * time.Second, 18 * time.Second
	u, dir := newUser(t), t.TempDir()
	c := u.cluster(local.Options{Nodes: 3})
	u.run(0, fmt.Sprintf(`entity: order
rules:
  - {name: paid, when: shipped, require: charged, unlinked: {wait: %v}}
  - {name: answered, when: shipped, expect: charged, order: any, within: %[1]v}
`, wait), "rules", "put", "-", "--remove-entities")
	u.background("archive", dir)
	u.awaitArchive(dir)
	_, err := c.Nodes[0].Client().Post(t.Context(), []byte(`{"entity":"order","key":"o-1","type":"shipped","source":"shop","seq":1}`))
	u.must(err)
	var posting sync.WaitGroup
	posting.Go(func() {
		p := timedPost{line: `{"entity":"order","key":"o-1","type":"charged","source":"bank","seq":1}`}
		for time.Sleep(time.Second); !p.try(t.Context(), c.Nodes[0].URL, time.Time{}) && t.Context().Err() == nil; {
			time.Sleep(100 * time.Millisecond)
		}
	})
	u.pauseAllFor(c, pause)
	posting.Wait()
	var live map[string]string
	u.eventually("the order is judged", func() bool {
		output, _ := u.command(t.Context(), "verdicts").Output()
		live = u.outcomesIn(string(output))
		return len(live) >= 2
	})
	if got := tallyOf(live); got != "map[answered satisfied match:1 paid inconclusive unordered:1]" {
		t.Fatalf("the cluster gave %s", got)
	}
	u.awaitArchive(dir)

	output, _ := u.command(t.Context(), "check", dir).Output() // the exit code depends on the verdicts
	if again := u.outcomesIn(string(output)); !maps.Equal(again, live) {
		t.Errorf("the backtest gives %s", tallyOf(again))
	}
}

// The last node logs events that it can't commit, and stops. No node crashes, so the archive has no gap.
// The cluster then gets one trigger together with its unlinked event, and another long before its answer.
func TestATryThatTheClusterNeverTookDecidesNoBacktest(t *testing.T) {
	t.Parallel()
	for range 10 {
		var refused bool
		if t.Run("", func(t *testing.T) { refused = backtestARefusedTry(t) }); refused || t.Failed() {
			return
		}
	}
	t.Fatal("every cluster has stored the post that it did not acknowledge")
}

// backtestARefusedTry gives up and returns false if the cluster stores the try after all, as it may.
func backtestARefusedTry(t *testing.T) bool {
	const wait = 3 * time.Second
	u, dir := newUser(t), t.TempDir()
	c := u.cluster(local.Options{Nodes: 3})
	u.run(0, fmt.Sprintf(`entity: order
rules:
  - {name: paid, when: shipped, require: charged, unlinked: {wait: %v}}
  - {name: answered, when: held, expect: released, within: %[1]v}
`, wait), "rules", "put", "-", "--remove-entities")
	u.background("archive", dir)
	u.awaitArchive(dir)
	const (
		shipped  = `{"entity":"order","key":"o-1","type":"shipped","source":"shop","seq":1}` + "\n"
		charged  = `{"entity":"order","key":"o-1","type":"charged","source":"bank","seq":1}` + "\n"
		held     = `{"entity":"order","key":"o-2","type":"held","source":"shop","seq":1}` + "\n"
		released = `{"entity":"order","key":"o-2","type":"released","source":"shop","seq":2}` + "\n"
	)
	post := func(body string) (schema.Acked, error) { return c.Nodes[0].Client().Post(t.Context(), []byte(body)) }
	retry := func(body string) {
		_, err := apiclient.Retry(t.Context(), func() (schema.Acked, error) { return post(body) })
		u.must(err)
	}
	for _, n := range c.Nodes[1:] {
		u.must(n.Stop(t.Context()))
	}
	u.eventually("the last node is not ready", func() bool { return c.Nodes[0].Client().Ready(t.Context()) != nil })
	if _, err := post(shipped + held + released); err == nil {
		t.Fatal("one node has acknowledged an event")
	}
	_ = c.Nodes[0].Stop(t.Context()) // it can hand nothing over
	u.startAllAfter(c, 0)
	for _, key := range []string{"o-1", "o-2"} {
		_, err := apiclient.Retry(t.Context(), func() (schema.Monitor, error) { return c.Nodes[0].Client().Monitor(t.Context(), "order", key) })
		if err == nil {
			return false
		}
	}
	var live map[string]string
	judged := func(count int) func() bool {
		return func() bool {
			output, _ := u.command(t.Context(), "verdicts").Output()
			live = u.outcomesIn(string(output))
			return len(live) >= count
		}
	}
	retry(held)
	u.eventually("the second order times out", judged(1))
	time.Sleep(2 * firesEdge)
	retry(charged + shipped + released)
	u.eventually("both orders are judged", judged(2))
	if got := tallyOf(live); got != "map[answered inconclusive overdue:1 paid inconclusive unordered:1]" {
		t.Fatalf("the cluster gave %s", got)
	}
	u.awaitArchive(dir)

	output, _ := u.command(t.Context(), "check", dir).Output() // the exit code depends on the verdicts
	if again := u.outcomesIn(string(output)); !maps.Equal(again, live) {
		t.Errorf("the backtest gives %s", tallyOf(again))
	}
	return true
}
