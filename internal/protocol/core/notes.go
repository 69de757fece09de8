package core

import (
	"rove.example/rove/internal/protocol/notes"
)

func (c *Core) joinNotes() {
	c.notes = notes.New(&c.env, c.host)
	c.host.UseNotes(c.notes.Ask)
	c.env.AskAtHome = c.notes.AskAtHome
}

// Notes serves the clients that write notes. It needs a View.
func (c *Core) Notes() *notes.Notes { return c.notes }
