package poll

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
)

func TestAPipeKeepsItsBytesInOrderThroughPausesAndToItsEnd(t *testing.T) {
	p, err := Start(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	pipe, l := NewPipe(), &lines{paused: make(chan struct{}, 1), closed: make(chan error, 1)}
	l.conn, _ = p.Adopt(pipe)
	l.conn.Serve(l, nil)
	go func() {
		for range l.paused {
			p.Post(l.conn.Resume)
		}
	}()
	defer close(l.paused)
	var text, want []byte
	for i := range 200_000 {
		if text, want = fmt.Appendln(text, i), fmt.Appendln(want, i); i%5000 == 0 {
			text = append(text, "pause\n"...)
		}
	}
	go func() {
		for len(text) > 0 {
			n, _ := pipe.Write(text[:min(len(text), 1+rand.IntN(2*pipeBytes))])
			text = text[n:]
		}
		pipe.Close()
	}()
	if got, err := io.ReadAll(pipe); err != nil || !bytes.HasPrefix(want, got) {
		t.Fatalf("%d bytes came back, and not the first of %d: %v", len(got), len(want), err)
	} else if cause := <-l.closed; !errors.Is(cause, io.EOF) {
		t.Errorf("it ended with %v", cause)
	} else if rest, _ := pipe.Take(nil); !bytes.Equal(append(got, rest...), want) {
		t.Errorf("%d of %d bytes came before its end", len(got)+len(rest), len(want))
	}
}

func TestAPausedPipeHoldsItsWriterBack(t *testing.T) {
	p, err := Start(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	pipe, l := NewPipe(), &lines{paused: make(chan struct{}, 1), closed: make(chan error, 1)}
	l.conn, _ = p.Adopt(pipe)
	l.conn.Serve(l, []byte("pause\n"))
	<-l.paused
	_ = pipe.Put(make([]byte, pipeBytes))
	go l.conn.Close(nil)
	if _, err := pipe.Write([]byte("more")); err == nil {
		t.Error("a full pipe took more")
	}
}
