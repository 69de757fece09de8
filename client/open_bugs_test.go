//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/known"
)

func TestMaxBytesReaderClosesTheConnectionUnderTheMiddleware(t *testing.T) {
	h := newHops(t)
	limited := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.ReadAll(http.MaxBytesReader(w, r.Body, 1)) })
	closes := func(handler http.Handler) error {
		response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodPost, h.plain(handler), strings.NewReader("too long"))))
		if err == nil && !response.Close {
			return errors.New("the connection stays open")
		}
		return err
	}
	if err := closes(limited); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, closes(h.caller.Middleware(limited)), "stays open")
}
