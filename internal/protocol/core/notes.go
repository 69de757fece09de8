package core

import (
	"strings"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/host"
	"rove.example/rove/internal/protocol/notes"
)

var pending = &event.Told{Pending: true}

func (c *Core) joinNotes() {
	c.notes = notes.New(&c.env, notesHost{c})
	for _, l := range c.lanes {
		l.host.UseNotes(l.askNotes)
		l.env.AskAtHome = func(name string, questions []monitor.Question) {
			name = strings.Clone(name)
			l.tell(func() { c.notes.AskAtHome(name, questions) })
		}
	}
}

// askNotes is notes.Notes.Ask. The notes are the loop's, so a lane that is away is told later even of those that are known.
func (l *lane) askNotes(e *event.Event) *event.Told {
	c := l.core
	if !l.env.Away {
		return c.notes.Ask(e)
	}
	named := event.Event{Entity: e.Entity, Key: e.Key, ID: e.ID, After: e.After, Digest: e.Digest}
	named = named.Clone()
	l.tell(func() {
		if told := c.notes.Ask(&named); !told.Pending {
			notesHost{c}.Told(named.Subject(), told)
		}
	})
	return pending
}

// notesHost is the notes.Host that stands for those of all lanes.
type notesHost struct{ core *Core }

// Told implements notes.Host.
func (h notesHost) Told(about event.Subject, told *event.Told) {
	l := h.core.laneOfKey(about.Entity, about.Key)
	l.give(func() { l.host.Told(about, told) })
}

// Submit implements notes.Host.
func (h notesHost) Submit(b request.Batch) { h.core.deal(b, (*host.Host).Submit) }

// Notes serves the clients that write notes. It needs a View.
func (c *Core) Notes() *notes.Notes { return c.notes }
