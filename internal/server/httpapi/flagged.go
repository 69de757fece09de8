package httpapi

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/storage/tracelog"
)

// A trace log keeps the events of flagged keys, which have a verdict other than satisfied, for longer than the rest.
// One node reads those verdicts for all, and the others ask it about the keys whose events they are about to drop.
const (
	flaggedTopic = "flagged/1"
	// A hash takes 4 bytes, so that node remembers the latest 4 million flagged keys in 16 MiB.
	hashesInARun, mostRuns = 1 << 18, 16
	// rereadPerNode spaces its readings, so that their cost does not grow with the number of nodes that ask.
	rereadPerNode = 10 * time.Millisecond
)

// flaggedKeys is the hashes of the keys with such a verdict before a cursor.
type flaggedKeys struct {
	mu     sync.Mutex
	cursor string
	readAt time.Time  // when the last whole reading began
	runs   [][]uint32 // each sorted, the oldest first
}

// pickFlagged is this node's tracelog.Sieve.
func (s *Server) pickFlagged(ctx context.Context, hashes []uint32) ([]uint32, error) {
	view := s.backend.Standing().View
	if view == nil {
		return nil, request.ErrUnavailable
	}
	oldest := slices.IndexFunc(view.Nodes, func(n cluster.Node) bool { return n.Working() })
	if oldest < 0 {
		return nil, request.ErrUnavailable
	}
	answer, err := s.backend.Ask(ctx, view.Nodes[oldest].ID, flaggedTopic, appendHashes(nil, hashes))
	return readHashes(answer), err
}

func (s *Server) answerFlagged(ctx context.Context, question []byte) ([]byte, error) {
	f, asked := &s.flagged, time.Now()
	if !f.mu.TryLock() { // to wait would take the places of other questions
		return nil, errors.New("the flagged keys are being read")
	}
	defer f.mu.Unlock()
	if asked.Sub(f.readAt) > time.Duration(len(s.backend.Standing().View.Nodes))*rereadPerNode {
		if err := f.catchUp(ctx, s.backend); err != nil {
			return nil, err
		}
	}
	return appendHashes(nil, slices.DeleteFunc(readHashes(question), f.lacks)), nil
}

// catchUp reads the verdicts since the cursor. If its time runs out, the next call goes on from there.
func (f *flaggedKeys) catchUp(ctx context.Context, b Backend) error {
	began := time.Now()
	wanted := request.Selection{Outcomes: verdict.AllOutcomes &^ (1 << verdict.Satisfied)}
	feed, err := b.Subscribe(f.cursor, wanted)
	if loss, lost := errors.AsType[*request.Loss](err); lost {
		feed, err = b.Subscribe(loss.Cursor, wanted)
	}
	if errors.Is(err, request.ErrBadCursor) {
		feed, err = b.Subscribe("", wanted)
	}
	if err != nil {
		return err
	}
	defer feed.Close()
	var hashes []uint32
	for err == nil {
		var verdicts []verdict.Verdict
		verdicts, err = feed.Next(ctx)
		for i := range verdicts {
			hashes = append(hashes, tracelog.HashKey(verdicts[i].Key))
		}
	}
	f.cursor = feed.Cursor()
	for run := range slices.Chunk(hashes, hashesInARun) {
		f.add(run)
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	f.readAt = began
	return nil
}

func (f *flaggedKeys) add(hashes []uint32) {
	if len(f.runs) == 0 || len(f.runs[len(f.runs)-1])+len(hashes) > hashesInARun {
		f.runs = append(slices.Delete(f.runs, 0, max(0, len(f.runs)+1-mostRuns)), nil)
	}
	last := &f.runs[len(f.runs)-1]
	*last = append(*last, hashes...)
	slices.Sort(*last)
	*last = slices.Compact(*last)
}

func (f *flaggedKeys) lacks(hash uint32) bool {
	return !slices.ContainsFunc(f.runs, func(run []uint32) bool {
		_, found := slices.BinarySearch(run, hash)
		return found
	})
}

func appendHashes(b []byte, hashes []uint32) []byte {
	for _, hash := range hashes {
		b = codec.Fixed32(b, hash)
	}
	return b
}

func readHashes(b []byte) []uint32 {
	r, hashes := codec.NewReader(b), make([]uint32, len(b)/4)
	for i := range hashes {
		hashes[i] = r.Fixed32()
	}
	return hashes
}
