package main

import (
	"context"
	"net/url"
	"sync"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

// writer stands for a server or a relay whose calls have all ended. It answers for them after a delay, and stores their notes once a second.
type writer struct {
	name  string
	nodes []string
	delay time.Duration

	mu          sync.Mutex
	tokens      []string // by call
	stored      int
	silentUntil time.Time
}

// add returns the reference to a new note, whose token may be empty.
func (w *writer) add(token string) event.ID {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tokens = append(w.tokens, token)
	return event.Reference{Writer: w.name, Call: uint64(len(w.tokens) - 1), Mark: event.Counted(0)}.ID()
}

func (w *writer) stall(span time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.silentUntil = time.Now().Add(span)
}

func partsOf(token string) []clientproto.Part {
	if token == "" {
		return nil
	}
	return []clientproto.Part{{Mark: event.Counted(0), Token: token}}
}

func (w *writer) run(ctx context.Context) {
	for i := 0; ctx.Err() == nil; i++ {
		address, _ := url.Parse(w.nodes[i%len(w.nodes)])
		if conn, err := clientproto.DialPaced(ctx, address, "", nil); err == nil {
			w.serve(ctx, conn)
		}
	}
}

func (w *writer) serve(ctx context.Context, conn *clientproto.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer conn.Close()
	go func() {
		for frame := clientproto.AppendFrame(nil, clientproto.Writer, []byte(w.name)); ctx.Err() == nil; frame = w.unstored() {
			_, _ = conn.Write(frame) // the reader notices a failure
			time.Sleep(time.Second)
		}
		conn.Close()
	}()
	for {
		kind, payload, err := clientproto.ReadFrame(conn.Reader, nil)
		if err != nil {
			return
		}
		if kind == clientproto.Questions {
			time.AfterFunc(w.delay, func() { _, _ = conn.Write(w.replies(payload)) })
		}
	}
}

func (w *writer) replies(payload []byte) []byte {
	questions, _ := clientproto.ReadQuestions(nil, payload)
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Now().Before(w.silentUntil) {
		return nil
	}
	var replies []byte
	for _, q := range questions {
		replies = clientproto.AppendReply(replies, &clientproto.Reply{ID: q.ID, State: clientproto.Final, Parts: partsOf(w.tokens[q.Call])})
	}
	return clientproto.AppendFrame(nil, clientproto.Replies, replies)
}

func (w *writer) unstored() []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	var notes []clientproto.Note
	for ; w.stored < len(w.tokens) && time.Now().After(w.silentUntil); w.stored++ {
		if last := len(notes) - 1; last >= 0 && w.tokens[w.stored] == "" && notes[last].Parts == nil {
			notes[last].Count++
		} else {
			notes = append(notes, clientproto.Note{First: uint64(w.stored), Count: 1, Parts: partsOf(w.tokens[w.stored])})
		}
	}
	if notes == nil {
		return nil
	}
	return clientproto.AppendNotes(nil, w.name, notes)
}
