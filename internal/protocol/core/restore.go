package core

// restore holds a node back whose disk an operator has put back from a backup. It takes up
// no view, and so no events and no seats, until the control group has the operator's word.
type restore struct {
	history  uint64 // the newest that the disk knew of
	asking   bool
	declared func()
}

func (c *Core) declareRestore() {
	r := c.restore
	if r == nil || r.asking || c.control.View() == nil {
		return
	}
	r.asking = true
	c.control.DeclareRestore(r.history, func(err error) {
		r.asking = false // after an error, the next tick asks again
		if err == nil {
			c.restore = nil
			r.declared()
		}
	})
}
