package load

import (
	"strconv"
	"sync/atomic"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

type accounts struct {
	live     uint64
	sessions atomic.Uint64
}

// Sessions is the Workload of accounts that never end. They take turns to have a login, a withdrawal and a logout,
// each time from a new source, which follows the account's last session. One session in 100 lacks its login.
func (d *Drill) Sessions(b *Body, events int) {
	a := &d.accounts
	for end := b.events + events; b.events < end; {
		n := a.sessions.Add(1) - 1
		source := func(session uint64) string { return d.run + strconv.FormatUint(session, 36) }
		e := event.Event{Entity: account, Key: source(n % a.live), Type: "login", ID: event.ID{Source: source(n), Seq: 1}}
		if n >= a.live {
			e.After = []event.ID{{Source: source(n - a.live), Seq: 3}}
		}
		outcome := verdict.Satisfied
		if (n/a.live+n%a.live)%100 == 99 {
			e.Type, outcome = "viewed", verdict.Violated
		}
		b.add(&e)
		e.Type, e.Seq, e.After = "withdrawn", 2, nil
		b.expect(&e, "session", outcome, 0)
		e.Type, e.Seq = "logout", 3
		b.add(&e)
	}
}
