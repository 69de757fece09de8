package cli

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

func TestLineThatAReadErrorCutIsNotSent(t *testing.T) {
	batches := readBatches(t.Context(), io.MultiReader(strings.NewReader("whole\nha"), iotest.ErrReader(io.ErrUnexpectedEOF)))
	var sent []byte
	body, err := batches.next(t.Context())
	for ; err == nil; body, err = batches.next(t.Context()) {
		sent = append(sent, body.lines...)
	}
	if string(sent) != "whole\n" || !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("sent %q, and ended with %v", sent, err)
	}
}

// Nothing is sent meanwhile, as if the node had stalled.
func TestLinesKeepTheTimesAtWhichTheyWereWritten(t *testing.T) {
	in, out := io.Pipe()
	defer out.Close()
	batches := readBatches(t.Context(), in)
	write := func(text string) {
		if _, err := io.WriteString(out, text); err != nil {
			t.Fatal(err)
		}
	}
	for range 1000 {
		write("early\n")
	}
	write("la") // so the last whole line has its time
	between := time.Now()
	time.Sleep(2 * emitBatchTime)
	write("te\n")
	for early := 0; early < 1000; {
		body, err := batches.next(t.Context())
		if early += strings.Count(string(body.lines), "early"); err != nil || body.read.After(between) {
			t.Fatalf("line %d counts from %v after it was written: %v", early, body.read.Sub(between), err)
		}
	}
}
