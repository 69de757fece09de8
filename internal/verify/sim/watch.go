package sim

import (
	"errors"
	"io"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// lookUp checks that any answer about a monitor shows what was answered before the question.
func (l *Workload) lookUp(k *key, refused bool) {
	w, acked := l.world, uint64(len(k.acked))
	n := w.AnyReady()
	if n == nil {
		return
	}
	n.Lookup(Entity, k.name, func(m request.Monitor, err error) {
		switch {
		case k.fate >= mayExpire:
		case errors.Is(err, request.ErrNotFound):
			w.Failf("%s does not know %s, which has acknowledged events", n.Name, k.name)
		case err != nil:
		case m.Events < acked && (m.Status != request.Inconclusive || k.fate == intact):
			w.Failf("%s shows %d events of %s, after %d were acknowledged", n.Name, m.Events, k.name, acked)
		case refused && m.Status != request.Inconclusive:
			w.Failf("%s shows %s as %s, after a conflict was refused", n.Name, k.name, m.Status)
		}
	})
}

// readOnce checks that a read that calls itself complete has all that a follower had before it began.
func (l *Workload) readOnce() {
	w, owed := l.world, l.followers[0].Verdicts
	n, r := w.AnyReady(), w.NewReader(verdict.AllOutcomes, false)
	if n == nil {
		return
	}
	r.Connect(n)
	w.After(10*time.Second, func() {
		r.Disconnect()
		if !errors.Is(r.Ended, io.EOF) {
			return
		}
		got := l.index(r.Verdicts, "a complete read")
		for _, v := range owed {
			if l.byName[v.Key].fate < mayExpire && !l.stillReads(v, got[instanceOf(v)]) {
				w.Failf("a complete read at %s lacks %+v", n.Name, v)
			}
		}
	})
}
