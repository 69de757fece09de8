package client

import (
	"slices"
	"sync/atomic"

	"rove.example/rove/internal/model/causal"
)

// maxTaken bounds the streams that a flow remembers by name. A gateway that relays an older one marks its caller.
const maxTaken = 64

// openResponse is a stream: its header left before its handler had ended. What has been read
// of it may tell of events that only its trailer names, so its readers are in doubt until then.
type openResponse struct {
	told    atomic.Bool           // some of it has been read
	trailer atomic.Pointer[Token] // once it has ended; lossy if no trailer came

	messages *messageNews // set for a [Stream], whose messages have their own tokens unless told is set
}

// news returns what the stream has brought, or nil if that is not known yet.
func (s *openResponse) news() *Token {
	if s.messages != nil && !s.told.Load() {
		if heard := s.messages.heard.Load(); heard != nil {
			return heard
		}
	}
	return s.trailer.Load()
}

// heldStream is a stream that a flow may read. The flow that made the call, and any that joins that one, are sure to
// be its readers. A branch that began while it was open may or may not be, since a read has no context.
type heldStream struct {
	*openResponse
	sure bool
	// readers is the count of a [Stream]'s readers when the branch began, or 0 if no message had come.
	readers uint64
	// known is what a [Stream] had brought by then, which the branch's own past covers, or nil.
	known *Token
}

// unknown returns the part of a stream's news that came after the branch began.
func (s heldStream) unknown(news Token) Token {
	if s.known == nil {
		return news
	}
	return news.Since(*s.known)
}

// hearing says whether the running code follows what a stream has brought.
type hearing int

const (
	notHeard hearing = iota
	maybeHeard
	surelyHeard
)

func (s heldStream) hearing() hearing {
	switch m := s.messages; {
	case s.sure:
		return surelyHeard
	case m == nil, m.readAhead:
		return maybeHeard
	case m.reader.Load() == uint64(thisGoroutine()):
		return surelyHeard
	case m.readers.Load() == s.readers:
		return notHeard
	}
	return maybeHeard
}

// branchOff returns the past of a new branch, and the streams that it may read.
func (f *flow) branchOff(past Token, streams []heldStream) (_ Token, unsure []heldStream) {
	if f != nil && f.closed.Load() != nil {
		f.closed.Load().claim()
	}
	var begun []heldStream
	for _, s := range streams {
		held := heldStream{openResponse: s.openResponse}
		if m := s.messages; m != nil {
			m.shared.Store(true)
			if m.begun.Load() {
				begun, held.readers, held.known = append(begun, s), m.readers.Load(), m.heard.Load()
				if hearing := s.hearing(); hearing == notHeard {
					held.known = s.known
				} else if hearing == surelyHeard {
					m.claim()
				}
			}
		}
		unsure = append(unsure, held)
	}
	past, _ = withStreams(past, begun)
	return past, unsure
}

func (s heldStream) addToClock(clock causal.Clock, entity, key string) causal.Clock {
	news := s.news()
	if news == nil {
		if s.told.Load() {
			return clock.Forget()
		}
		return clock
	}
	heard := news.clock(entity, key, nil)
	if len(heard.Latest) == 0 {
		return clock
	}
	switch s.hearing() {
	case surelyHeard:
		return clock.Join(heard)
	case maybeHeard:
		if s.known != nil && slices.Equal(s.known.clock(entity, key, nil).Latest, heard.Latest) {
			return clock
		}
		return mayHaveHeard(clock, heard)
	default:
		return s.mayBeHanded(clock, entity, key)
	}
}

// clockWithStreams takes the sure streams first, since their news is then none in the others.
func clockWithStreams(clock causal.Clock, entity, key string, streams []heldStream) causal.Clock {
	for _, sure := range [...]bool{true, false} {
		for _, s := range streams {
			if s.sure == sure {
				clock = s.addToClock(clock, entity, key)
			}
		}
	}
	return clock
}

// withStreams adds the streams that have ended to a flow's past, and reports whether another leaves it in doubt.
func withStreams(t Token, streams []heldStream) (_ Token, doubt bool) {
	var maybe Token
	for _, s := range streams {
		news := s.news()
		if news == nil {
			doubt = doubt || s.told.Load()
		} else if hearing := s.hearing(); hearing == surelyHeard {
			t = t.Join(*news)
		} else if hearing == maybeHeard {
			maybe = maybe.Join(s.unknown(*news))
		}
	}
	return t.mayHaveHeard(maybe), doubt
}

func lostIf(t Token, doubt bool) Token {
	if doubt {
		return t.Join(lostToken)
	}
	return t
}

// mayHaveHeard marks a clock if the other has news. Following that might invent an edge, and ignoring it might lose one.
func mayHaveHeard(clock, heard causal.Clock) causal.Clock {
	if len(heard.Latest) == 0 || slices.Equal(clock.Join(heard).Latest, clock.Latest) {
		return clock
	}
	return clock.Forget()
}

// mayHaveHeard is that for all keys.
func (t Token) mayHaveHeard(heard Token) Token {
	if heard.empty() {
		return t
	}
	marks := causal.Token{Lossy: heard.lossy()}
	for _, clock := range heard.expand().Clocks {
		if own := mayHaveHeard(t.clock(clock.Entity, clock.Key, nil), clock); len(own.Latest) > 0 {
			marks.Clocks = append(marks.Clocks, own)
		}
	}
	return t.Join(tokenOf(marks))
}

// hold adds streams, and the names of streams, to the flow and to those that it was imported under.
func (f *flow) hold(streams []heldStream, names []string) {
	if len(streams) == 0 && len(names) == 0 {
		return
	}
	for _, importer := range f.importers {
		importer.gathering().hold(streams, names)
	}
	f.settle()
	f.mu.Lock()
	defer f.mu.Unlock()
	all := slices.Clone(f.streams)
	for _, s := range streams {
		s.sure = s.sure || s.messages != nil && s.messages.opener == f // it may have let go of a closed stream
		if i := slices.IndexFunc(all, func(held heldStream) bool { return held.openResponse == s.openResponse }); i >= 0 {
			all[i].sure, all[i].readers = all[i].sure || s.sure, min(all[i].readers, s.readers)
		} else {
			all = append(all, s)
		}
	}
	names = slices.Concat(f.taken, names)
	f.streams, f.taken = all, names[max(0, len(names)-maxTaken):]
}

// settle moves the trailers that have come into the flow's past. It returns the streams that are left.
func (f *flow) settle() []heldStream {
	if f == nil {
		return nil
	}
	f.mu.Lock()
	streams := f.streams
	f.mu.Unlock()
	var settled []heldStream
	for _, s := range streams {
		if s.trailer.Load() == nil {
			continue
		}
		trailer := s.news()
		if s.sure {
			f.update(func(t Token) Token { return t.Join(*trailer) })
			if s.messages != nil && s.messages.unclaimed.Load() != nil {
				f.closed.Store(s.messages)
			}
		}
		if own := f.own(); s.sure || !trailer.lossy() && !hasNews(own.mayHaveHeard(*trailer), own) {
			settled = append(settled, s)
		}
	}
	if settled == nil {
		return streams
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.streams = slices.DeleteFunc(slices.Clone(f.streams), func(s heldStream) bool { return slices.Contains(settled, s) })
	return f.streams
}

func hasNews(t, earlier Token) bool {
	news := t.Since(earlier)
	return !news.empty()
}

// takenNames lists the latest streams whose trailers come to the flow.
func (f *flow) takenNames() []string {
	if f == nil {
		return nil
	}
	gathered := f.gathered.Load().takenNames()
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Concat(f.taken, gathered)
}
