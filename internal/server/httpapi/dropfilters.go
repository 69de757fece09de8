package httpapi

import (
	"context"
	"math"
	"net/http"
	"slices"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
)

func (s *Server) getDropFilters(r *http.Request) (any, error) {
	survey, err := s.backend.DropFilters(r.Context(), "")
	return describeFilters(survey), err
}

// postEndDropFilter fails unless every shard has answered. The call can be repeated.
func (s *Server) postEndDropFilter(c *change) (any, error) {
	id := c.r.URL.Query().Get("id")
	if id == "" {
		return nil, refusal(schema.BadRequest, "id is missing: GET /v1/drop-filters lists the filters")
	}
	survey, err := s.backend.DropFilters(c.r.Context(), "")
	if err != nil {
		return nil, err
	}
	if survey.Missing == 0 && !slices.ContainsFunc(survey.Filters, func(f request.DropFilter) bool { return f.ID() == id }) {
		return nil, refusal(schema.NotFound, "no drop filter in force has the id %q", id)
	}
	err = c.whileAwaited(func(ctx context.Context) (err error) {
		s.log.Warn("an operator ended a drop filter", "id", id, "from", c.r.RemoteAddr)
		survey, err = s.backend.DropFilters(ctx, id)
		return err
	})
	if err == nil && survey.Missing > 0 {
		err = refusal(schema.Unavailable, "%d shards did not answer, and may still have the filter", survey.Missing)
	}
	return describeFilters(survey), err
}

func describeFilters(survey request.Survey) schema.DropFilters {
	list := schema.DropFilters{Filters: []schema.DropFilter{}, ShardsMissing: survey.Missing}
	for _, f := range survey.Filters {
		list.Filters = append(list.Filters, schema.DropFilter{
			ID: f.ID(), Entity: f.Entity, Keys: uint64(math.Round(f.Keys)), OthersMarked: f.Strangers, EndsInMS: f.Left.Milliseconds(),
		})
	}
	return list
}
