package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit"
)

// must ends the script if a step failed.
func (s *stage) must(step string, err error) bool {
	if s.ctx.Err() != nil {
		return false
	}
	if !s.Assert(comesBack, err == nil, "%s: %v", step, err) {
		s.abandon()
	}
	return err == nil
}

func (s *stage) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-s.ctx.Done():
	}
}

// await reports whether the condition came true in time, and before the script ended.
func (s *stage) await(limit time.Duration, condition func() bool) bool {
	return s.Await(limit, func() bool { return s.ctx.Err() != nil || condition() }) && s.ctx.Err() == nil
}

// patiently bounds a step.
func (s *stage) patiently(step string, do func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	return s.ctx.Err() == nil && s.must(step, do(ctx))
}

// awaitHealth waits until every running node is up, and everything is fully copied.
func (s *stage) awaitHealth() {
	if !s.patiently("waiting for full health", s.running.WaitHealthy) {
		return
	}
	var err error
	s.await(patience, func() bool {
		state := s.state()
		err = nil
		for _, n := range s.nodes() {
			up := slices.ContainsFunc(state.Nodes, func(m schema.Node) bool { return m.ID == n.Name && m.State == "up" })
			if !up || state.UnderReplicated > 0 || state.Leader == "" {
				err = fmt.Errorf("%s is not counted as up in a whole cluster: %+v", n.Name, state)
			}
		}
		return err == nil
	})
	s.must("waiting for full health", err)
}

// nodes lists the running nodes.
func (s *stage) nodes() []*local.Node {
	return slices.DeleteFunc(s.equipped(), func(n *local.Node) bool { return !n.Running() })
}

func (s *stage) others(but ...*local.Node) []*local.Node {
	return slices.DeleteFunc(s.nodes(), func(n *local.Node) bool { return slices.Contains(but, n) })
}

func (s *stage) node(name string) *local.Node {
	all := s.equipped()
	return all[max(0, slices.IndexFunc(all, func(n *local.Node) bool { return n.Name == name }))]
}

// anyNode draws a running node.
func (s *stage) anyNode(but ...*local.Node) *local.Node {
	nodes := s.others(but...)
	if len(nodes) == 0 {
		s.must("choosing a node", errors.New("none is running"))
		return s.equipped()[0]
	}
	return nodes[s.random.IntN(len(nodes))]
}

// state is the cluster as the first running node that answers sees it.
func (s *stage) state() schema.Cluster {
	for _, n := range s.nodes() {
		if state, err := n.Client().Cluster(s.ctx); err == nil {
			return state
		}
	}
	return schema.Cluster{}
}

func (s *stage) leader() *local.Node { return s.node(s.state().Leader) }

// clientOf fails over between the nodes, in their order.
func (s *stage) clientOf(nodes ...*local.Node) *apiclient.Client {
	c, err := apiclient.New(apiclient.Config{URLs: urlsOf(nodes)})
	if !s.must("making a client", err) {
		return s.equipped()[0].Client()
	}
	context.AfterFunc(s.ctx, c.Close)
	return c
}

func urlsOf(nodes []*local.Node) []string {
	var urls []string
	for _, n := range nodes {
		urls = append(urls, n.URL)
	}
	return urls
}

func (s *stage) newKeys(n int) []string {
	keys := make([]string, n)
	for i := range keys {
		s.keys++
		keys[i] = s.Key(fmt.Sprint("K", s.keys))
	}
	return keys
}

// step is an event of a scripted parcel. Its source is named after its type.
func step(key, eventType string, seq int, after ...string) event.Event {
	e := event.Event{Key: key, Type: eventType, ID: event.ID{Source: eventType, Seq: uint64(seq)}, Attrs: []byte(`{"route":"domestic"}`)}
	for _, source := range after {
		e.After = append(e.After, event.ID{Source: source, Seq: 1})
	}
	return e
}

// steps is the same first event for each key.
func steps(keys []string, eventType string, after ...string) []event.Event {
	var events []event.Event
	for _, key := range keys {
		events = append(events, step(key, eventType, 1, after...))
	}
	return events
}

// send posts events until they are acknowledged.
func (s *stage) send(to *apiclient.Client, events ...event.Event) {
	for part := range slices.Chunk(events, 2000) {
		s.patiently("sending events", func(ctx context.Context) error { return s.Send(ctx, to, part...) })
	}
}

func (s *stage) measure(figures ...audit.Figure) { s.figures = append(s.figures, figures...) }

var crashLine = regexp.MustCompile(`(?m)^(panic:|fatal error:|WARNING: DATA RACE).*|panic serving.{0,200}`)

func (s *stage) crashes() audit.Finding {
	f := audit.Finding{Promise: noCrash}
	for _, n := range s.equipped() {
		f.Cases++
		crash := crashLine.FindString(logOf(n))
		if err := n.Crashed(); crash == "" && err != nil {
			crash, _, _ = strings.Cut(err.Error(), "\n")
		}
		if crash != "" {
			f.Broken, f.Examples = f.Broken+1, append(f.Examples, n.LogFile+": "+crash)
		}
	}
	return f
}

func logOf(n *local.Node) string {
	text, _ := os.ReadFile(n.LogFile) // a node that never started has none
	return string(text)
}
