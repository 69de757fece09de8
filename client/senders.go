package client

import (
	"bytes"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
)

// senders knows which goroutines send for a stream's flow, since a send takes no context.
// They are the one that opened it, the last that joined its flow, and those that either has started.
type senders struct {
	opener  uint64
	joiner  atomic.Uint64
	strange atomic.Bool // another has sent
}

func (s *senders) noteJoin() {
	id, _ := goroutine()
	s.joiner.Store(id)
}

// meetStranger reports whether the caller is the first of any other goroutines.
func (s *senders) meetStranger() bool {
	if s.strange.Load() {
		return false
	}
	id, parent := goroutine()
	for _, known := range [...]uint64{s.opener, s.joiner.Load()} {
		if known != 0 && (known == id || known == parent) {
			return false
		}
	}
	return !s.strange.Swap(true)
}

var traces = sync.Pool{New: func() any { return new([32 << 10]byte) }}

// goroutine returns the numbers of the caller's and of the one that started it. Only a stack trace has them. 0 is for one that it lacks.
func goroutine() (id, parent uint64) {
	buffer := traces.Get().(*[32 << 10]byte)
	defer traces.Put(buffer)
	trace := buffer[:runtime.Stack(buffer[:], false)]
	numberAfter := func(words string) uint64 {
		_, rest, _ := bytes.Cut(trace, []byte(words))
		n, _ := strconv.ParseUint(string(rest[:max(bytes.IndexAny(rest, " \n"), 0)]), 10, 64)
		return n
	}
	return numberAfter("goroutine "), numberAfter(" in goroutine ")
}
