package e2e

import (
	"bytes"
	"net/url"
	"slices"
	"strconv"
	"testing"
	"time"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/localtest"
)

// rawStream is a client that speaks the frames itself.
type rawStream struct {
	*clientproto.Conn
	t *testing.T
}

func dialRaw(t *testing.T, node *local.Node) rawStream {
	t.Helper()
	address, _ := url.Parse(node.URL)
	conn, err := clientproto.DialPaced(t.Context(), address, "", nil)
	if err != nil {
		t.Fatalf("no stream with notes: %v", err)
	}
	t.Cleanup(func() { conn.Close() })
	return rawStream{conn, t}
}

func (s rawStream) send(frame []byte) {
	s.t.Helper()
	if _, err := s.Write(frame); err != nil {
		s.t.Fatal(err)
	}
}

func (s rawStream) next(want clientproto.Kind) []byte {
	s.t.Helper()
	for _ = s.SetReadDeadline(time.Now().Add(30 * time.Second)); ; {
		kind, payload, err := clientproto.ReadFrame(s.Reader, nil)
		if err != nil {
			s.t.Fatalf("waiting for a frame of kind %d: %v", want, err)
		}
		if kind == want && len(payload) > 0 {
			return payload
		}
	}
}

// item sends a frame with one item until it gets another answer than Retry.
func (s rawStream) item(frame []byte, want clientproto.Result) {
	s.t.Helper()
	for result := clientproto.Retry; result != want; {
		s.send(frame)
		answers, _ := clientproto.ReadAnswers(nil, s.next(clientproto.Answers))
		if result = answers[0].Result; result != want && result != clientproto.Retry {
			s.t.Fatalf("an item got %+v", answers[0])
		}
	}
}

func (s rawStream) emit(key, typ string, after ...event.ID) event.ID {
	s.t.Helper()
	e := event.Event{Entity: "parcel", Key: key, Type: typ, ID: event.ID{Source: typ, Seq: 1}, After: after}
	s.item(clientproto.AppendFrame(nil, clientproto.Events, clientproto.AppendEvent(nil, &e)), clientproto.Acked)
	return e.ID
}

// A gateway's caller holds the origin's reference as unread, and the gateway's note has it as read.
func TestACachedNoteMakesSureWhatAnotherReferenceLeftInDoubt(t *testing.T) {
	t.Parallel()
	node := localtest.Start(t, "entity: parcel\nrules:\n  - {name: paid-first, when: released, require: paid}\n").Nodes[0]
	stream := dialRaw(t, node)
	for i, names := range [][2]string{{"a", "b"}, {"d", "c"}} { // which give the order of the references
		key, read := strconv.Itoa(i), event.Counted(5000)
		origin, gateway := event.Reference{Writer: names[0], Mark: read}, event.Reference{Writer: names[1], Mark: read}
		store := func(writer string, news causal.Token) {
			stream.item(clientproto.AppendNotes(nil, writer, []clientproto.Note{{Count: 1, Parts: []clientproto.Part{{Mark: read, Token: news.String()}}}}), clientproto.Acked)
		}
		store(origin.Writer, causal.Token{}.With("parcel", key, stream.emit(key, "paid"), 0))
		store(gateway.Writer, causal.Refer(origin.ID()))
		origin.Mark = event.Unread
		stream.emit(key, "released", event.JoinIDs([]event.ID{origin.ID()}, []event.ID{gateway.ID()})...)
		localtest.Want(t, node, key, "paid-first", verdict.Satisfied)
	}
}

func TestReferencesAreAnsweredByTheirWriterAndThenByTheStore(t *testing.T) {
	t.Parallel()
	nodes := localtest.Start(t, "entity: parcel\nrules:\n  - {name: paid-first, when: released, require: paid}\n").Nodes
	writer, reader := dialRaw(t, nodes[0]), dialRaw(t, nodes[1])
	writer.send(clientproto.AppendFrame(nil, clientproto.Writer, []byte("pay")))
	var news causal.Token
	for _, key := range []string{"live", "stored", "unread"} {
		news = news.With("parcel", key, writer.emit(key, "paid"), 0)
	}
	parts := []clientproto.Part{{Mark: event.Counted(5000), Token: news.String()}}
	read := event.Reference{Writer: "pay/1", Call: 7, Mark: event.Counted(5000)}

	reader.emit("live", "released", read.ID()) // it is acknowledged with no answer
	questions, err := clientproto.ReadQuestions(nil, writer.next(clientproto.Questions))
	if err != nil || questions[0].Reference != read || questions[0].Key != "live" {
		t.Fatalf("it asks %+v (%v)", questions, err)
	}
	reply := clientproto.Reply{ID: questions[0].ID, State: clientproto.SoFar, Parts: parts}
	writer.send(clientproto.AppendFrame(nil, clientproto.Replies, clientproto.AppendReply(nil, &reply)))
	localtest.Want(t, nodes[2], "live", "paid-first", verdict.Satisfied)

	writer.item(clientproto.AppendNotes(nil, "pay/1", []clientproto.Note{{Count: 7}, {First: 7, Count: 1, Parts: parts}}), clientproto.Acked)
	writer.item(clientproto.AppendNotes(nil, "pay/1", nil), clientproto.Acked)
	writer.item(clientproto.AppendNotes(nil, "pay/1", []clientproto.Note{{Count: 1 << 40}}), clientproto.Refused)
	writer.item(clientproto.AppendNotes(nil, "pay?", nil), clientproto.Refused)
	writer.send(clientproto.AppendFrame(nil, clientproto.Farewell, nil))
	writer.Close()
	reader.emit("stored", "released", read.ID())
	reader.emit("unread", "released", event.Reference{Writer: "pay/1", Call: 7, Mark: event.Unread}.ID())
	reader.emit("empty", "released", event.Reference{Writer: "pay/1", Call: 6, Mark: event.Unread}.ID())
	for key, want := range map[string]verdict.Outcome{"stored": verdict.Satisfied, "unread": verdict.Inconclusive, "empty": verdict.Violated} {
		localtest.Want(t, nodes[2], key, "paid-first", want)
	}
	for key, want := range map[string]func(schema.GraphEvent) bool{
		"stored": func(e schema.GraphEvent) bool { return len(e.Follows) == 1 },
		"unread": func(e schema.GraphEvent) bool { return e.Unsure },
	} {
		if x, err := nodes[2].Client().Explain(t.Context(), "parcel", key); err != nil || len(x.Events) != 2 || !slices.ContainsFunc(x.Events, want) {
			t.Errorf("the explanation of %s lacks what the note told: %+v (%v)", key, x.Events, err)
		}
	}

	trace, err := nodes[2].Client().Trace(t.Context(), "parcel", "stored")
	if err != nil || len(trace.Events) != 2 || trace.Events[0].Resolved != nil || !bytes.Contains(trace.Events[1].Resolved, []byte(`"after":{"paid":1}}`)) {
		t.Errorf("the raw events are %s (%v)", trace.Events, err)
	}

	for _, bad := range [][]byte{clientproto.AppendFrame(nil, clientproto.Writer, []byte("?")), clientproto.AppendFrame(nil, clientproto.Replies, []byte{1, 9})} {
		stream := dialRaw(t, nodes[0])
		stream.send(bad)
		stream.next(clientproto.Goodbye)
	}
	reader.Close()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		all, _ := nodes[2].Client().Stats(t.Context())
		brokenOff := map[string]uint64{}
		for _, n := range all.Nodes {
			if n.Stats != nil && n.Stats.BrokenOff > 0 {
				brokenOff[n.ID] = n.Stats.BrokenOff
			}
		}
		if len(brokenOff) == 1 && brokenOff[nodes[1].Name] == 1 {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the streams with no farewell are %v", brokenOff)
		}
	}
}
