package scenario

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/audit"
)

const (
	expires    audit.Promise = "What is past --retain goes, and a cursor behind it gets 410"
	remembered audit.Promise = "An expired key is marked at its next event, and not judged again"
	// growthLimit is how much more the last quarter of a run may use than the second.
	growthLimit = 1.25
)

func prepareRetention(s *stage) {
	s.config.Retain = pick(s, 5*time.Second, 15*time.Second)
	s.config.PendingTimeout = s.config.Retain / 2
	s.cluster.Args = []string{"--retain", s.config.Retain.String(), "--retain-idle", (2 * s.config.Retain).String()}
}

func retention(s *stage) {
	first, key := s.anyNode().Client(), s.newKeys(1)[0]
	cursor := s.cursorNow(first)
	s.send(first, step(key, "released", 1), step(key, "delivered", 1, "released"))
	m, err := s.Look(s.ctx, first, s.History(key))
	s.Assert(audit.Answers, err != nil || m.Status == request.Ended, "%s has been delivered, and is %s", key, m.Status)

	var late sync.WaitGroup
	defer late.Wait()
	late.Go(func() { s.sendLate(first) })

	const samples = 40
	var memory, disk []float64
	for range samples {
		s.sleep(cmp.Or(s.Duration, pick(s, 6*time.Second, 3*time.Minute)) / samples)
		var resident, stored float64
		for _, n := range s.nodes() {
			resident, stored = max(resident, s.metric(n, residentBytes)), max(stored, float64(n.Stored()))
		}
		memory, disk = append(memory, resident), append(disk, stored)
	}
	for _, series := range []struct {
		name   string
		values []float64
	}{{"memory", memory}, {"disk", disk}} {
		early, late := slices.Max(series.values[samples/4:samples/2]), slices.Max(series.values[samples*3/4:])
		name := fmt.Sprintf("growth of a node's peak %s, second to last quarter (%.0f to %.0f MiB)", series.name, early/mebibyte, late/mebibyte)
		s.measure(atMost(name, late/early, growthLimit))
	}

	gone := func(status int, call func() error) {
		var err error
		ok := s.await(patience, func() bool { err = call(); return apiclient.StatusOf(err) == status })
		s.Assert(expires, ok, "wanted status %d, and got the error %v", status, err)
	}
	gone(http.StatusNotFound, func() error { _, err := s.Look(s.ctx, first, s.History(key)); return err })
	gone(http.StatusGone, func() error {
		_, err := first.Do(s.ctx, http.MethodGet, "/v1/verdicts?after="+cursor, nil)
		s.Assert(expires, apiclient.StatusOf(err) != http.StatusGone || apiclient.CursorPastLoss(err) != "", "the refusal has no cursor: %v", err)
		return err
	})
}

// sendLate lets a parcel expire, and then repeats its first event. The record knows of no expiry, so the key is not one of its own.
func (s *stage) sendLate(node *apiclient.Client) {
	key := "late-" + s.Key("K")
	post := func(e event.Event) {
		e.Entity = audit.DefaultEntity
		s.patiently("sending an event", func(ctx context.Context) error { _, err := node.Post(ctx, event.AppendJSON(nil, &e)); return err })
	}
	post(step(key, "released", 1))
	post(step(key, "delivered", 1, "released"))
	s.await(s.config.Retain+patience, func() bool {
		_, err := node.Monitor(s.ctx, audit.DefaultEntity, key)
		return apiclient.StatusOf(err) == http.StatusNotFound
	})
	post(step(key, "released", 1))
	var m schema.Monitor
	s.patiently("looking up "+key, func(ctx context.Context) (err error) {
		m, err = node.Monitor(ctx, audit.DefaultEntity, key)
		return err
	})
	if s.ctx.Err() == nil {
		s.Assert(remembered, len(m.Verdicts) == 1 && m.Verdicts[0].Reason == verdict.Expired, "%s has the verdicts %+v", key, m.Verdicts)
	}
}

// cursorNow returns the cursor after all present verdicts.
func (s *stage) cursorNow(node *apiclient.Client) (cursor string) {
	s.patiently("reading verdicts", func(ctx context.Context) (err error) {
		cursor, err = readAll(ctx, node, apiclient.Query{})
		return err
	})
	return cursor
}
