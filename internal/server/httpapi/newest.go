package httpapi

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

const (
	defaultNewest = 100
	// maxFilterBytes bounds the names that go to every shard.
	maxFilterBytes = 4 << 10
)

func (s *Server) getNewest(r *http.Request) (any, error) {
	query := r.URL.Query()
	outcomes, err := outcomesIn(query)
	if err != nil {
		return nil, err
	}
	limit := defaultNewest
	if text := query.Get("limit"); text != "" {
		limit, err = strconv.Atoi(text)
		if err != nil || limit < 0 || limit > request.MaxNewest {
			return nil, refusal(schema.BadRequest, "limit must be a number from 0 to %d, not %.40q", request.MaxNewest, text)
		}
	}
	filter := request.Filter{Entity: query.Get("entity"), Rule: query.Get("rule"), Outcomes: outcomes}
	if filter.Shadow, err = flagIn(query, "shadow"); err != nil {
		return nil, err
	}
	if len(filter.Entity)+len(filter.Rule) > maxFilterBytes {
		return nil, refusal(schema.BadRequest, "entity and rule may have %d bytes together", maxFilterBytes)
	}
	if standing := s.backend.Standing(); standing.View == nil {
		return nil, notReady(standing)
	}
	survey, err := s.backend.Survey(r.Context(), filter, limit)
	return schema.Newest{Verdicts: orEmpty(survey.Newest), Counts: countsByRule(survey.Counts), ShardsMissing: survey.Missing}, err
}

// countsCache lets any number of pages and commands cost the cluster one count a second.
type countsCache struct {
	mu     sync.Mutex
	at     time.Time
	survey request.Survey
}

// allCounts counts every verdict that the cluster has published.
func (s *Server) allCounts() (request.Survey, error) {
	s.counts.mu.Lock()
	defer s.counts.mu.Unlock()
	if time.Since(s.counts.at) < statsMaxAge {
		return s.counts.survey, nil
	}
	survey, err := s.backend.Survey(s.ctx, request.Filter{Outcomes: verdict.AllOutcomes, Shadow: true}, 0)
	if err == nil {
		s.counts.survey, s.counts.at = survey, time.Now()
	}
	return survey, err
}
