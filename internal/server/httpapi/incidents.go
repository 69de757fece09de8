package httpapi

import (
	"errors"
	"net/http"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

const (
	resolvePath = "/v1/verdicts/resolve"
	tokenPath   = "/v1/token"
	// maxResolveBytes is room for the most ids, each on a line of its own.
	maxResolveBytes = 48 * request.MaxResolved
)

var errUnfinalized = refusal(schema.PreconditionFailed, "this call needs the cluster's upgrade to be over: run `rove upgrade finalize`")

var errContended = errors.New("other calls keep resolving the same verdicts")

// checkIncidentCalls fails while a node of a release that has neither call may run.
func (s *Server) checkIncidentCalls() error {
	switch standing := s.backend.Standing(); {
	case standing.View == nil:
		return notReady(standing)
	case standing.View.Format < cluster.SixthFormat:
		return errUnfinalized
	}
	return nil
}

func (s *Server) postResolve(c *change) (any, error) {
	if err := s.resolves.take(c.r.Context(), turnWait); err != nil {
		return nil, err
	}
	var body schema.Resolve
	if err := c.decode(&body, maxResolveBytes); err != nil {
		return nil, refusal(schema.BadRequest, `the body must be like {"ids":["…"],"as":"fixed","note":"…"}, with up to %d ids: %.200v`, request.MaxResolved, err)
	}
	asked, err := request.ParseResolve(body.IDs, verdict.Resolution{As: body.As, Note: body.Note}, body.Entity, body.Key)
	if err != nil {
		return nil, refusal(schema.BadRequest, "%v", err)
	}
	if err := s.checkIncidentCalls(); err != nil {
		return nil, err
	}
	resolved, err := c.resolve(asked)
	if _, unknown := errors.AsType[*request.Unresolvable](err); unknown {
		return nil, refusal(schema.NotFound, "%v", err)
	}
	if err != nil {
		return nil, refusal(schema.Unavailable, "%v, so some of the verdicts may not be resolved: repeat the call", err)
	}
	s.log.Info("verdicts resolved", "count", resolved, "as", asked.As, "note", asked.Note, "from", c.r.RemoteAddr)
	return schema.Resolved{Resolved: resolved}, nil
}

// resolve replaces only resolutions that were seen before the caller was last seen to wait. So it never undoes one that the caller made after giving up.
func (c *change) resolve(asked request.Resolve) (stored int, err error) {
	left, err := c.server.backend.Locate(c.r.Context(), asked)
	for round := 0; err == nil && len(left) > 0; round++ {
		if round == len(statusStart) {
			return stored, errContended
		}
		var result request.Resolved
		if err = c.awaited(); err == nil {
			result, err = c.server.backend.Resolve(c.r.Context(), asked, left)
		}
		stored, left = stored+result.Stored, result.Overtaken
	}
	return stored, err
}

func (s *Server) getToken(r *http.Request) (any, error) {
	entity, key := r.URL.Query().Get("entity"), r.URL.Query().Get("key")
	if entity == "" || key == "" {
		return nil, refusal(schema.BadRequest, "this call needs the parameters entity and key")
	}
	if err := s.checkIncidentCalls(); err != nil {
		return nil, err
	}
	events, err := s.backend.Frontier(r.Context(), entity, key)
	switch {
	case errors.Is(err, request.UnknownKey), errors.Is(err, request.ExpiredKey):
		return nil, refusal(schema.NotFound, "%v", err)
	case errors.Is(err, request.PendingKey), errors.Is(err, request.GivenUp):
		return nil, refusal(schema.PreconditionFailed, "%v", err)
	}
	token := schema.Token{Token: causal.Token{Clocks: []causal.Clock{{Entity: entity, Key: key, Latest: events}}}.String(), After: map[string]uint64{}}
	for _, id := range events {
		token.After[id.Source] = id.Seq
	}
	return token, err
}
