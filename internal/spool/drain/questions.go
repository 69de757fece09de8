package drain

import (
	"fmt"
	"net"
	"slices"

	"rove.example/rove/internal/model/clientproto"
)

// waitingQuestions bounds the frames that wait for replies. A node asks again for what is left out.
const waitingQuestions = 64

// takeQuestions passes a frame to a goroutine of its own, since a reply may wait for the socket and answers must not.
func (l *link) takeQuestions(payload []byte) error {
	questions, err := clientproto.ReadQuestions(nil, slices.Clone(payload))
	if err != nil {
		return fmt.Errorf("read questions: %w", err)
	}
	if l.questions == nil {
		l.questions = make(chan []clientproto.Question, waitingQuestions)
		l.tasks.Go(l.reply)
	}
	select {
	case l.questions <- questions:
	default:
	}
	return nil
}

// reply runs until the link ends.
func (l *link) reply() {
	for {
		select {
		case questions := <-l.questions:
			l.drainer.ring.Ask(questions, l.sendReplies)
		case <-l.ctx.Done():
			return
		}
	}
}

// sendReplies may be called at any time. A failure ends the link.
func (l *link) sendReplies(replies []clientproto.Reply) {
	buffer := buffers.Get().(*[]byte)
	defer recycleBuffer(buffer)
	for len(replies) > 0 {
		b := clientproto.Begin((*buffer)[:0], clientproto.Replies)
		for ; len(replies) > 0 && len(b) < batchBytes; replies = replies[1:] {
			b = clientproto.AppendReply(b, &replies[0])
		}
		clientproto.End(b)
		*buffer = b
		if err := l.send(b); err != nil {
			l.end(err)
			return
		}
	}
}

// Claim has the questions for some names come to the ring's writer. Each list begins with the last.
func (s *Drainer) Claim(names []string) {
	s.claims.Store(&names)
	s.Wake()
}

// appendClaims has questions come to the link that the drainer uses now.
func (l *link) appendClaims(b []byte) []byte {
	s, names := l.drainer, l.drainer.claims.Load()
	if names == nil {
		return b
	}
	if s.claimed != l {
		s.claimed, s.claimedUpTo = l, 0
	}
	for _, name := range (*names)[s.claimedUpTo:] {
		b = clientproto.AppendFrame(b, clientproto.Writer, []byte(name))
	}
	s.claimedUpTo = len(*names)
	return b
}

// send writes whole frames.
func (l *link) send(frames []byte) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.torn {
		return net.ErrClosed
	}
	if l.pipe != nil {
		return l.pipe.Put(frames)
	}
	n, err := l.conn.Write(frames)
	l.torn = l.torn || err != nil && n > 0
	return err
}
