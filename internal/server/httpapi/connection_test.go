package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/schema"
)

func TestACrowdedNodeOpensNoStream(t *testing.T) {
	h := start(t)
	for _, c := range []struct {
		method, target, form string
		want                 int
	}{
		{http.MethodGet, clientproto.Path, "", http.StatusTooManyRequests},
		{http.MethodGet, verdictsPath + "?follow=true", "", http.StatusTooManyRequests},
		{http.MethodPost, verdictsPath, "follow=true", http.StatusTooManyRequests},
		{http.MethodPost, verdictsPath, "follow=false", http.StatusOK},
	} {
		ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), connectionKey{}, &connection{brief: true}), 10*time.Second)
		r, w := httptest.NewRequestWithContext(ctx, c.method, c.target, strings.NewReader(c.form)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+testToken)
		r.Header.Set("Content-Type", schema.FormType)
		h.server.serveOnce(w, r)
		cancel()
		if w.Code != c.want {
			t.Errorf("%s %s with %q got %d, want %d", c.method, c.target, c.form, w.Code, c.want)
		}
	}
}
