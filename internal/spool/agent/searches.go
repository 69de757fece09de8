package agent

import (
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

const (
	// searchPatience is how long a pump may take to search before the next is asked.
	searchPatience = time.Second
	// searchEvery is how often a search is due though no line has changed, since a short program may die before it has opened one.
	searchEvery = 2 * time.Second
	// restForALine spaces searches by their size, so that they take the same share of a machine however many pumps it has.
	restForALine = 10 * time.Millisecond
)

// searches has pumps look for the rings of dead neighbours, one at a time, since a search probes every writer.
//
// Each line that opens or ends, and any moment, is followed by a whole search of its neighbourhood, as long as any of the lines there answers.
type searches struct {
	mu     sync.Mutex
	byName map[string]*neighbourhood
}

// neighbourhood is the pumps that would find the same rings.
type neighbourhood struct {
	lines     []*line // the newest last
	owed      bool    // a line has opened or ended since the last request
	searching bool    // run does
	asked     *line
	timer     *time.Timer // for the search that no change calls for
	answer    chan bool   // whether that has searched, or else ended
}

// join adds a line. It returns what to call when that has searched, and once or more when it has ended.
func (s *searches) join(name string, l *line) (searched, leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName[name] == nil {
		n := new(neighbourhood)
		s.byName[name], n.timer = n, time.AfterFunc(searchEvery, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.owe(name, n)
		})
	}
	n := s.byName[name]
	n.lines = append(n.lines, l)
	s.owe(name, n)
	searched = func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		l.looking = false
		if n.hear(l, true); n.owed {
			s.owe(name, n)
		}
	}
	return searched, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		n.lines = slices.DeleteFunc(n.lines, func(other *line) bool { return other == l })
		n.hear(l, false)
		s.owe(name, n)
	}
}

func (n *neighbourhood) hear(from *line, searched bool) {
	if n.asked == from {
		n.asked = nil
		n.answer <- searched
	}
}

// owe asks at once if no search is under way, so that a short program gets the request before its first progress. The caller holds mu.
func (s *searches) owe(name string, n *neighbourhood) {
	if n.owed = true; !n.searching && s.ask(name, n) {
		go s.run(name, n)
	}
}

// ask reports whether a search was owed, and a line was there to ask. The caller holds mu.
func (s *searches) ask(name string, n *neighbourhood) bool {
	if len(n.lines) == 0 && s.byName[name] == n {
		delete(s.byName, name)
	}
	n.asked = nil
	for i := len(n.lines) - 1; i >= 0 && n.owed; i-- {
		if l := n.lines[i]; !l.looking { // one that has not answered is paused or busy
			l.looking, n.asked, n.owed, n.answer = true, l, false, make(chan bool, 1)
			l.send(clientproto.Look, nil)
		}
	}
	if n.searching = n.asked != nil; n.searching || len(n.lines) == 0 {
		n.timer.Stop()
	} else {
		n.timer.Reset(searchEvery)
	}
	return n.searching
}

func (s *searches) run(name string, n *neighbourhood) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for more := true; more; more = s.ask(name, n) {
		answer, rest, searched := n.answer, time.Duration(len(n.lines)-1)*restForALine, false
		s.mu.Unlock()
		select {
		case searched = <-answer:
			time.Sleep(rest)
		case <-time.After(searchPatience):
		}
		s.mu.Lock()
		n.owed = n.owed || !searched
	}
}
