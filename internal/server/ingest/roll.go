package ingest

import (
	"fmt"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// oldClientLag is more than a client of an earlier release keeps events back, while its node reads them as they come.
const oldClientLag = time.Second

// Roster is where the frames of a roll call go. All methods return at once, and take effect in the order of their calls.
type Roster interface {
	// SenderOpened takes a stream's name, or "" for a client of an earlier release.
	SenderOpened(name string, stream request.RollStream)
	SenderHeard(stream request.RollStream, number uint64)
	// SenderClosed says whether either end meant the stream to end.
	SenderClosed(stream request.RollStream, meant bool)
	SenderFinished(name string)
}

// takeRollFrame passes on a Sender, Heard or Finished frame.
func (st *Stream) takeRollFrame(kind clientproto.Kind, payload []byte) error {
	roster := st.server.node
	switch {
	case kind == clientproto.Heard:
		number, err := clientproto.ReadNumber(payload)
		if err == nil {
			roster.SenderHeard(st, number)
		}
		return err
	case len(payload) == 0 || len(payload) > clientproto.MaxSenderName:
		return fmt.Errorf("the name of a sender must have 1 to %d bytes, not %d", clientproto.MaxSenderName, len(payload))
	case kind == clientproto.Sender:
		st.listed, st.named = true, true
		st.mu.Lock()
		st.unwelcome++
		st.mu.Unlock()
		roster.SenderOpened(string(payload), st)
	default:
		roster.SenderFinished(string(payload))
	}
	return nil
}

// addAnswer withholds an acknowledgement while the cluster could still forget its sender. The caller holds mu.
func (st *Stream) addAnswer(item uint64, result clientproto.Result, cause string) {
	if st.unwelcome > 0 && result == clientproto.Acked {
		st.withheld.Add(item, result, cause)
	} else {
		st.answers.Add(item, result, cause)
	}
}

// Welcome implements request.RollStream.
func (st *Stream) Welcome() {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.unwelcome--; st.unwelcome == 0 && !st.withheld.Empty() {
		st.conn.Write(nil, st.withheld.Take(nil))
	}
}

// ListAsOld is for a client that knows no roll call. Whatever it next sends stands for its answer, so it gets a question that it must reply to.
func (st *Stream) ListAsOld() {
	st.conn.Poller().Post(func() {
		if st.open.Err() == nil && !st.listed {
			st.old.Store(true)
			st.listed = true
			st.server.node.SenderOpened("", st)
		}
	})
}

// CallRoll implements request.RollStream.
func (st *Stream) CallRoll(number uint64) {
	frame := clientproto.AppendNumber(nil, clientproto.Roll, number)
	if st.old.Load() {
		st.oldRoll.Store(number)
		probe := clientproto.Question{Reference: event.Reference{Writer: "rove", Call: 1}, Entity: "rove", Key: "rove"}
		frame = clientproto.AppendFrame(nil, clientproto.Questions, clientproto.AppendQuestion(nil, &probe))
	}
	st.tellAside(frame)
}

// Spoke implements request.RollStream.
func (st *Stream) Spoke() bool { return st.spoke.Swap(false) }

// noteLife is due after each read.
func (st *Stream) noteLife() {
	st.spoke.Store(true)
	if st.oldRoll.Load() != 0 && !st.backlogged {
		number := st.oldRoll.Swap(0)
		st.server.node.SenderHeard(st, number-min(number, uint64(oldClientLag.Milliseconds())))
	}
}
