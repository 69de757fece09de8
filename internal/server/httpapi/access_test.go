package httpapi

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/server/access"
)

func TestEachTokenAllowsOnlyItsOwnCalls(t *testing.T) {
	h := start(t)
	h.server.options.Tokens.Set(access.Emit, []string{"emitter"})
	h.server.options.Tokens.Set(access.Read, []string{"reader"})
	h.server.options.Tokens.Set(access.Read|access.Resolve, []string{"resolver"})
	h.server.options.Tokens.Set(access.Read|access.Archive, []string{"archiver"})
	paths := h.server.routes()
	paths["/debug/pprof/heap"], paths["/v1/../debug/pprof/heap"] = methods{http.MethodGet: nil}, methods{http.MethodGet: nil}
	for path, handlers := range paths {
		for method := range handlers {
			sends, open := path == "/v1/events" || path == "/v1/stream" || path == connectorCursorsPath || path == connectorsPath && method == http.MethodPost, path == "/readyz" || path == "/v1/cluster"
			archives := strings.HasPrefix(path, "/v1/archive/")
			secret := handlers[method] == nil || archives || strings.HasPrefix(path, backupPath)
			reads := path == verdictsPath || path == holdPath || method == http.MethodGet && !sends && !secret
			for token, want := range map[string]bool{
				testToken: true, "emitter": sends || open || path == tokenPath, "reader": reads, "resolver": reads || path == resolvePath, "archiver": reads || archives,
			} {
				req := h.request(method, path, nil)
				req.Header.Set("Authorization", "Bearer "+token)
				resp, err := h.http.Client().Do(req)
				h.must(err)
				h.must(resp.Body.Close())
				if allowed := resp.StatusCode != http.StatusForbidden; allowed != want {
					t.Errorf("%s %s as %s: %s", method, path, token, resp.Status)
				}
			}
		}
	}
}

func TestStreamsEndWhenTheirTokenIsWithdrawn(t *testing.T) {
	h := start(t)
	tokens := h.server.options.Tokens
	resp, err := h.http.Client().Do(h.request(http.MethodGet, "/v1/verdicts?follow=true", nil))
	h.must(err)
	defer resp.Body.Close()
	stream := h.dial()
	tokens.Set(access.All, []string{"another", testToken})
	stream.write(eventsFrame(parcel("paid")))
	stream.expect(0, clientproto.Acked)
	tokens.Set(access.All, []string{"another"})
	_, err = io.Copy(io.Discard, resp.Body)
	h.must(err)
	stream.expectGoodbye("withdrawn")
}
