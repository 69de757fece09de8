package watermark

import (
	"strings"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
)

// There is one way to give a sender up. Its span is lost first, and once other nodes have that, its loss is reported.
// Its name stays in the roster until then, and so on the disks, whichever process gets to finish that.

// maxInquiries bounds those that are under way.
const maxInquiries = 256

// Absence is a question about a sender that has no stream.
type Absence struct {
	Name string
	// Seen is when it last showed life.
	Seen time.Duration
	// GivenUp asks for its loss to be reported.
	GivenUp bool
}

// mayReturn reports whether a name is that of a store which outlives its senders, such as a spool or a database's log.
func mayReturn(name string) bool { return strings.HasPrefix(name, "?") }

// isRing reports whether a sender's store dies with it.
func (s *sender) isRing() bool { return s.name != "" && !mayReturn(s.name) }

// outlast is due for each sender with each result. It gives up one that has been silent for the pending timeout.
func (n *Node) outlast(m Moment, w *Word, s *sender) {
	r := &n.roster
	for _, l := range s.lines {
		if l.stream.Spoke() {
			n.showsLife(s, r.polled, m.Now)
		}
	}
	if !s.owes() {
		s.calm = n.standing.hearing
	}
	// After a pause, results may come that are older than its last sign of life.
	silent, ended := min(n.standing.hearing-max(s.calm, r.shut), m.Now-s.seen), len(s.lines) == 0
	switch {
	case ended && m.View.Format < cluster.SixthFormat: // it may be at a node that can't say so
		r.forget(s)
	case s.left:
		if silent >= limits.DeadlineGrace {
			r.forget(s)
		}
	case silent < m.View.Timeouts.Pending:
		if ended && !s.checked && silent >= missingAfter && s.isRing() { // no node may remember that it has finished
			r.absent = append(r.absent, absent{s, s.seen, false})
		}
	case !s.excused:
		n.hearing.lose(n.unheardSince(s, m.View), m.Now, m.View.Timeouts.Pending)
		s.excused, s.givenUpAt, s.heirOf = true, m.Now, 0
		r.edits++
		n.GivenUp(s.name, s.lived)
	case !ended || w.round <= s.givenUpAt+slowRound/2 || !w.has(m.Self):
	case s.isRing():
		r.absent = append(r.absent, absent{s, s.seen, true})
	default:
		r.forget(s)
	}
}

// absent is a sender that is to be asked about, unless it has shown life since.
type absent struct {
	*sender
	seen    time.Duration
	givenUp bool
}

func (a absent) holds() bool { return !a.gone && len(a.lines) == 0 && a.sender.seen == a.seen }

// inquire is due in each tick.
func (n *Node) inquire() {
	r := &n.roster
	for ; len(r.absent) > 0 && r.inquiries < maxInquiries; r.absent = r.absent[1:] {
		a := r.absent[0]
		if a.inquired || !a.holds() {
			continue
		}
		a.inquired = true
		r.inquiries++
		n.Inquire(Absence{Name: a.name, Seen: a.lived, GivenUp: a.givenUp}, func(over bool, err error) {
			r.inquiries--
			if a.inquired, a.checked = false, err == nil; over && a.holds() {
				r.forget(a.sender)
			}
		})
	}
}
