package cli

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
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
