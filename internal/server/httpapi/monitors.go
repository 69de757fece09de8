package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

const monitorsPath = "/v1/monitors/"

// getMonitor splits the path itself, because ServeMux's wildcards can't match the name "/".
func (s *Server) getMonitor(r *http.Request) (any, error) {
	shadow, err := flagIn(r.URL.Query(), "shadow")
	if err != nil {
		return nil, err
	}
	parts := strings.Split(cmp.Or(r.URL.RawPath, r.URL.EscapedPath()), "/")[3:]
	if len(parts) >= 2 {
		entity, entityErr := url.PathUnescape(parts[0])
		key, keyErr := url.PathUnescape(parts[1])
		if entityErr == nil && keyErr == nil && entity != "" && key != "" {
			switch strings.Join(parts[2:], "/") {
			case "":
				return s.monitor(r.Context(), entity, key, shadow)
			case "events":
				if err := s.traces.take(r.Context(), turnWait); err != nil {
					return nil, err
				}
				return s.rawEvents(r.Context(), entity, key)
			case "explanation":
				return s.explanation(r.Context(), entity, key, shadow)
			}
		}
	}
	return nil, refusal(schema.BadRequest, "the path must be %sENTITY/KEY, with any slash in a name written as %%2F", monitorsPath)
}

func (s *Server) monitor(ctx context.Context, entity, key string, shadow bool) (schema.Monitor, error) {
	m, err := s.backend.Monitor(ctx, entity, key)
	if err != nil {
		return schema.Monitor{}, err
	}
	if len(m.Verdicts)*(len(key)+verdictBytes) > longLookup {
		err = s.longLookups.take(ctx, 0)
	}
	return s.describeMonitor(entity, key, &m, shadow), err
}

// A lookup is long if its answer has about longLookup bytes, of which a verdict takes verdictBytes and its key.
const longLookup, verdictBytes = 4 << 20, 256

func (s *Server) describeMonitor(entity, key string, m *request.Monitor, shadow bool) schema.Monitor {
	if !shadow {
		m.Verdicts = slices.DeleteFunc(m.Verdicts, func(v verdict.Verdict) bool { return v.Shadow })
	}
	view := s.backend.Standing().View
	return schema.Monitor{
		Entity: entity, Key: key, Status: m.Status,
		Host: nodeName(view, m.Host), Holders: nodeNames(view, m.Holders), Witnesses: nodeNames(view, m.Witnesses),
		Spares: nodeNames(view, sparesOf(view, entity, key)),
		Hops:   m.Hops, Events: m.Events, RulesVersion: m.RulesVersion,
		WaitingFor: orEmpty(m.WaitingFor), Verdicts: orEmpty(m.Verdicts), VerdictsTruncated: m.VerdictsTruncated,
	}
}

func sparesOf(view *cluster.View, entity, key string) (spares []cluster.NodeID) {
	for _, m := range view.Shards[view.ShardOf(string(cluster.AppendKey(nil, entity, key)))].Members {
		if m.Wants == cluster.Nothing {
			spares = append(spares, m.Node)
		}
	}
	return spares
}
