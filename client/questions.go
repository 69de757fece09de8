package client

import (
	"fmt"
	"slices"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

const (
	// waitingQuestions bounds the frames that wait for replies. A node asks again for what is left out.
	waitingQuestions = 64
	// farewellTime is how long a full socket may hold a farewell up.
	farewellTime = 10 * time.Millisecond
)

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
			if err := l.replyTo(questions); err != nil {
				l.end(err)
			}
		case <-l.ctx.Done():
			return
		}
	}
}

func (l *link) replyTo(questions []clientproto.Question) error {
	buffer := buffers.Get().(*[]byte)
	defer recycleBuffer(buffer)
	for len(questions) > 0 {
		b := clientproto.Begin((*buffer)[:0], clientproto.Replies)
		for ; len(questions) > 0 && len(b) < batchBytes; questions = questions[1:] {
			reply := clientproto.Reply{ID: questions[0].ID}
			if questions[0].Writer == l.sender.process {
				reply = l.sender.notes.answer(&questions[0])
			}
			b = clientproto.AppendReply(b, &reply)
		}
		clientproto.End(b)
		*buffer = b
		if err := l.send(b); err != nil {
			return err
		}
	}
	return nil
}

// appendClaim has questions come to the link that the sender uses now.
func (l *link) appendClaim(b []byte) []byte {
	if s := l.sender; s.claimed != l && s.notes.inUse() {
		s.claimed = l
		return clientproto.AppendFrame(b, clientproto.Writer, []byte(s.process))
	}
	return b
}

// send writes whole frames.
func (l *link) send(frames []byte) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	n, err := l.conn.Write(frames)
	l.torn = l.torn || err != nil && n > 0
	return err
}

// hangUp closes a stream with a farewell, by which the node tells that from a process that has died.
func hangUp(conn *clientproto.Conn) {
	_ = conn.SetWriteDeadline(time.Now().Add(farewellTime))
	_, _ = conn.Write(clientproto.AppendFrame(nil, clientproto.Farewell, nil)) // a broken stream needs none
	conn.Close()
}
