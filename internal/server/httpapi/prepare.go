package httpapi

import (
	"context"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/rulebook"
)

// New keys wait until their node has compiled the newest rules. So a put first has every node compile what it changes.

const (
	prepareTopic = "prepare/1"
	// prepareTimeout is how long a put waits for the other nodes. They go on compiling.
	prepareTimeout = 2 * time.Second
)

// recentRules keeps the last few versions that were compiled here, so that the Loader knows their parts.
type recentRules struct {
	sets [8]atomic.Pointer[rules.Set]
	next atomic.Uint32
}

func (s *Server) compile(stored []byte) (*rules.Set, error) {
	set, err := s.options.Loader.Load(stored)
	s.compiled.sets[s.compiled.next.Add(1)%uint32(len(s.compiled.sets))].Store(set)
	return set, err
}

func (p *put) prepare() {
	if len(p.file.Clashes(p.name, p.server.backend.Standing().Rules)) > 0 { // it may be too large to compile
		return
	}
	ctx, cancel := context.WithTimeout(p.r.Context(), prepareTimeout)
	defer cancel()
	_, _ = askAll[struct{}](ctx, p.server, prepareTopic, append(codec.Bytes(nil, p.name), p.text...)) // a node that fails compiles later
}

func (s *Server) answerPrepare(_ context.Context, question []byte) ([]byte, error) {
	standing := s.backend.Standing()
	if standing.View == nil {
		return nil, notReady(standing)
	}
	r := codec.NewReader(question)
	book, err := standing.View.RuleBook(uint64(len(standing.View.Rules)))
	if err == nil {
		book, err = book.With(r.Text(), r.Rest(), rulebook.Revision{}, nil)
	}
	if err == nil {
		_, err = s.compile(book.Encode())
	}
	return []byte("{}"), err
}
