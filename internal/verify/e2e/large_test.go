package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

var (
	largeKeys   = flag.Int("large-keys", 1, "how many keys TestLargeKeys sends at once")
	largeEvents = flag.Int("large-events", 640, "how many events a large key gets: a multiple of 80")
)

const (
	largeRules = "entity: f\nrules:\n- {name: r, when: t as t, require: x as x, where: t.id in x.ids}\n"
	idsInList  = 3150 // which makes 60 kB
	// One event in triggerEvery is a trigger. Every second one of those asks for an id from any earlier list.
	triggerEvery = 10
)

func listID(seq, place int) uint64 {
	return rand.NewPCG(uint64(seq), uint64(place)).Uint64() | 1<<63
}

func appendLargeEvent(b []byte, key, seq int) []byte {
	b = fmt.Appendf(b, `{"entity":"f","key":"large-%d","source":"s","seq":%d,`, key, seq)
	switch seq % (2 * triggerEvery) {
	case 0:
		return append(b, `"type":"t","attrs":{"id":"absent"}}`+"\n"...)
	case triggerEvery:
		return fmt.Appendf(b, `"type":"t","attrs":{"id":"%x"}}`+"\n", listID(int(listID(seq, 0)%uint64(seq))|1, seq%idsInList))
	}
	b = append(b, `"type":"x","attrs":{"ids":[`...)
	for place := range idsInList {
		b = fmt.Appendf(b, `"%x",`, listID(seq, place))
	}
	return append(b[:len(b)-1], "]}}\n"...)
}

// sendLarge sends each key's events after from and through to, and logs how long that took.
func sendLarge(u *user, what string, n *local.Node, from, to int) {
	const together = 16
	ctx, cancel := context.WithTimeout(u.Context(), 5*time.Minute)
	defer cancel()
	var senders sync.WaitGroup
	began := time.Now()
	for key := range *largeKeys {
		senders.Go(func() {
			client, body := n.Client(), []byte(nil)
			for seq := from + 1; seq <= to; seq++ {
				if body = appendLargeEvent(body, key, seq); seq%together == 0 || seq == to {
					if _, err := client.Send(ctx, body); err != nil {
						u.Errorf("%s: event %d: %v", what, seq, err)
						return
					}
					body = nil
				}
			}
		})
	}
	senders.Wait()
	u.Logf("%s: %d events a key at %s took %v; its peak is %s", what, to-from, n.Name, time.Since(began).Round(time.Millisecond), peakMemory(n))
}

func peakMemory(n *local.Node) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	return strings.Join(strings.Fields(string(regexp.MustCompile(`VmHWM:.*`).Find(status))), " ")
}

// probe sends a small key every 20 ms. Its result stops that, logs how long they took, and returns the nodes that were seen not to be up.
func probe(u *user, client *apiclient.Client) (stop func() map[string]bool) {
	ctx, cancel := context.WithCancel(u.Context())
	var took []time.Duration
	var prober sync.WaitGroup
	notUp := map[string]bool{}
	prober.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			began := time.Now()
			_, _ = client.Send(ctx, fmt.Appendf(nil, `{"entity":"f","key":"%d","type":"x","source":"s","seq":1}`, len(took)))
			took = append(took, time.Since(began))
			view, _ := client.Cluster(ctx)
			for _, n := range view.Nodes {
				if n.State != "up" {
					notUp[n.ID] = true
				}
			}
		}
	})
	return func() map[string]bool {
		cancel()
		prober.Wait()
		slices.Sort(took)
		u.Logf("%d small keys: median %v, p99 %v, most %v", len(took), took[len(took)/2], took[len(took)*99/100], took[len(took)-1])
		return notUp
	}
}

// The keys' lists add up to more than a state can hold, and every one of them is needed after hops, and after
// each of the first two holders has lost its disk. With -v, the test says what that cost.
func TestLargeKeys(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 4, Args: []string{"--pending-timeout", "10m"}})
	u.run(0, largeRules, "rules", "put", "--remove-entities", "-")
	client, err := c.Client()
	u.must(err)
	stopProbe, eighth := probe(u, client), *largeEvents/8

	sendLarge(u, "at first", c.Nodes[0], 0, 4*eighth)
	sendLarge(u, "after a hop", c.Nodes[1], 4*eighth, 6*eighth)
	m, err := client.Monitor(t.Context(), "f", "large-0")
	u.must(err)
	for i, holder := range m.Holders {
		place := slices.IndexFunc(c.Nodes, func(n *local.Node) bool { return n.Name == holder })
		victim, began := c.Nodes[place], time.Now()
		victim.Kill()
		u.must(os.RemoveAll(victim.Dir))
		sendLarge(u, "without "+holder, c.Nodes[(place+1)%len(c.Nodes)], (6+i)*eighth, (7+i)*eighth)
		u.must(victim.Restart(t.Context()))
		u.must(c.WaitHealthy(t.Context()))
		t.Logf("all was copied %v after the kill", time.Since(began).Round(time.Millisecond))
	}
	t.Logf("seen down: %v", stopProbe())
	for _, n := range c.Nodes {
		t.Logf("%s: %s", n.Name, peakMemory(n))
	}

	verdicts, each := u.run(0, "", "verdicts"), *largeKeys*8*eighth/triggerEvery/2
	for line := range strings.Lines(verdicts) {
		want := map[bool]string{true: `"violated"`, false: `"satisfied"`}[evenTrigger.MatchString(line)]
		u.contains(line, want)
	}
	if got := strings.Count(verdicts, "\n"); got != 2*each {
		t.Errorf("%d verdicts, want %d", got, 2*each)
	}
}

var evenTrigger = regexp.MustCompile(`"seq":\d*[02468]0\b`)

func TestCheckOfALargeKeyFromAPipe(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	rules, events := t.TempDir()+"/rules.yaml", []byte(nil)
	u.must(os.WriteFile(rules, []byte(largeRules), 0o600))
	for seq := range *largeEvents {
		events = appendLargeEvent(events, 0, seq+1)
	}
	verdicts, each := u.run(1, string(events), "check", "--rules", rules, "-"), *largeEvents/triggerEvery/2
	if satisfied, violated := strings.Count(verdicts, `"satisfied"`), strings.Count(verdicts, `"violated"`); satisfied != each || violated != each {
		t.Errorf("%d satisfied and %d violated, want %d of each", satisfied, violated, each)
	}
}
