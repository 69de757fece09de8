package delivery

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
)

// ErrStartOver has a source run again with a new sender, and leaves the others alone.
var ErrStartOver = errors.New("the source starts over")

var errUnfinalized = errors.New("this connector needs `rove upgrade finalize` first")

// receipts is what a cluster has told a source of its past. Its events may go only to a cluster that still has that past.
type receipts struct {
	mu             sync.Mutex
	cluster, topic string
	cursors        []cluster.Cursor
}

// Cursors implements Sink.
func (s *Sender) Cursors(ctx context.Context, call schema.CursorsCall) (schema.Cursors, error) {
	answer, err := s.api.Cursors(ctx, call)
	r := &s.receipts
	r.mu.Lock()
	defer r.mu.Unlock()
	newer := slices.DeleteFunc(slices.Clone(answer.Cursors), func(c cluster.Cursor) bool { return c.Version <= cluster.FindCursor(r.cursors, c).Version })
	r.topic, r.cursors = call.Topic, cluster.WithCursors(r.cursors, newer)
	return answer, err
}

// ErrSuperseded says that another reader has stored a cursor, or that the cluster has gone back.
var ErrSuperseded = errors.New("the cluster has another cursor than this connector stored")

// TakeOver returns what a new reader of a part hands to StoreCursors. Its first store stops any earlier reader.
func TakeOver(known []cluster.Cursor, connector string, part uint32) cluster.Cursor {
	c := cluster.Cursor{Connector: connector, Partition: part, Reader: rand.Uint32()}
	c.After = cluster.FindCursor(known, c).Version
	c.Version = c.After
	return c
}

// Content is the part of a cluster.Cursor that its reader chooses.
type Content struct{ Text, Gate string }

// StoreCursors gives some stored cursors new contents. If any has changed, it returns all that the cluster then has for the topic.
func (o *Outlet) StoreCursors(ctx context.Context, topic string, contents map[*cluster.Cursor]Content) ([]cluster.Cursor, error) {
	call, changed := schema.CursorsCall{Topic: topic}, []*cluster.Cursor{}
	for stored, content := range contents {
		if content != (Content{stored.Text, stored.Gate}) {
			stored.Version++
			wanted := *stored
			wanted.Text, wanted.Gate = content.Text, content.Gate
			call.Store, changed = append(call.Store, wanted), append(changed, stored)
		}
	}
	if len(changed) == 0 {
		return nil, nil
	}
	o.SyncRejects()
	answer, err := o.Cursors(ctx, call)
	if err != nil {
		return nil, err
	}
	for i, wanted := range call.Store {
		if cluster.FindCursor(answer.Cursors, wanted) != wanted {
			return answer.Cursors, ErrSuperseded
		}
		wanted.After = wanted.Version
		*changed[i] = wanted
	}
	return answer.Cursors, nil
}

// checkCluster notes which cluster the source reads into, and fails while that can't take its events.
func (s *Sender) checkCluster(ctx context.Context) error {
	picture, err := s.api.Cluster(ctx)
	if err != nil {
		return err
	} else if picture.Format < cluster.SixthFormat {
		return errUnfinalized
	}
	s.receipts.mu.Lock()
	defer s.receipts.mu.Unlock()
	s.receipts.cluster = picture.ID
	return nil
}

// checkReceipts is due before a new connection is used, since it may lead to a cluster that was made anew or restored.
func (s *Sender) checkReceipts(ctx context.Context) error {
	s.receipts.mu.Lock()
	id, topic, cursors := s.receipts.cluster, s.receipts.topic, s.receipts.cursors
	s.receipts.mu.Unlock()
	if id == "" {
		return nil
	}
	if picture, err := s.api.Cluster(ctx); err != nil {
		return err
	} else if picture.ID != id {
		return fmt.Errorf("%w: the cluster is another than before", ErrStartOver)
	}
	if len(cursors) == 0 {
		return nil
	}
	for _, local := range []bool{true, false} {
		answer, err := s.api.Cursors(ctx, schema.CursorsCall{Topic: topic, Local: local})
		if err != nil || !slices.ContainsFunc(cursors, func(c cluster.Cursor) bool { return cluster.FindCursor(answer.Cursors, c).Version < c.Version }) {
			return err
		}
	}
	return fmt.Errorf("%w: the cluster has gone back to older cursors", ErrStartOver)
}
