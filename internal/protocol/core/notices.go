package core

import "rove.example/rove/internal/model/request"

// notice is a call from a lane to the loop, or else the result of one event.
type notice struct {
	call   func()
	split  *split
	index  int32
	result request.Result
}

// tell makes a call on the loop, now or after the lane's turn. A lane's calls keep their order.
func (l *lane) tell(call func()) { l.notify(notice{call: call}) }

func (l *lane) notify(n notice) {
	switch c := l.core; {
	case l.env.Away:
		l.notices = append(l.notices, n)
	case len(c.notices) > 0:
		c.notices = append(c.notices, n)
	default:
		n.heed()
	}
}

func (n notice) heed() {
	if n.call != nil {
		n.call()
	} else {
		n.split.done(int(n.index), n.result)
	}
}

// heedNotices follows those that turns have left. They wait for a Flush, since a meeting may begin in the midst of any call.
func (c *Core) heedNotices() {
	for i := 0; i < len(c.notices); i++ { //nolint:intrange // one may cause another
		c.notices[i].heed()
	}
	clear(c.notices)
	c.notices = c.notices[:0]
}
