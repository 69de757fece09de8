package httpapi

import (
	"net/http"
	"sync"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

func (s *Server) getNewest(r *http.Request, filter request.Filter) (any, error) {
	limit, err := numberIn(r.URL.Query(), "limit", defaultPage, 0, request.MaxNewest)
	if err != nil {
		return nil, err
	}
	survey, err := s.backend.Survey(r.Context(), filter, limit)
	return schema.Newest{Verdicts: orEmpty(survey.Newest), More: survey.More, Counts: countsByRule(survey.Counts), ShardsMissing: survey.Missing}, err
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
