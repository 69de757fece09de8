package httpapi

import (
	"net/http"
	"net/url"
	"strconv"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
)

const (
	defaultPage              = 100
	defaultGroups, maxGroups = 10_000, schema.MaxGroups
	maxBucketMinutes         = 31 * 24 * 60
	// maxFinding bounds the searches and summaries that a node has open, since each gathers from every shard.
	maxFinding = 32
)

var errFinding = refusal(schema.Busy, "this node is already answering %d searches and summaries", maxFinding)

func filterIn(query url.Values) (request.Filter, error) {
	filter, err := request.ParseFilter(query, time.Now())
	if err != nil {
		err = refusal(schema.BadRequest, "%v", err)
	}
	return filter, err
}

// numberIn reads a parameter that has a default.
func numberIn(query url.Values, name string, usual, least, most int) (int, error) {
	text := query.Get(name)
	if text == "" {
		return usual, nil
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < least || n > most {
		return 0, refusal(schema.BadRequest, "%s must be a number from %d to %d, not %.40q", name, least, most, text)
	}
	return n, nil
}

// asFinding serves a call that sends its filter to every shard.
func (s *Server) asFinding(answer func(*http.Request, request.Filter) (any, error)) http.HandlerFunc {
	return s.asJSON(func(r *http.Request) (any, error) {
		filter, err := filterIn(r.URL.Query())
		if err != nil {
			return nil, err
		}
		if err := filter.CheckSize(); err != nil {
			return nil, refusal(schema.BadRequest, "%v", err)
		}
		if standing := s.backend.Standing(); standing.View == nil {
			return nil, notReady(standing)
		} else if filter.Resolved && standing.View.Format < cluster.SixthFormat {
			filter.Outcomes = 0 // nothing is resolved yet, and a home of the last release would ignore that part of the filter
		} else if filter.Reopened != 0 && standing.View.Format < cluster.SeventhFormat {
			filter.Outcomes, filter.Reopened = 0, 0 // likewise
		}
		defer s.finding.Add(-1)
		if s.finding.Add(1) > maxFinding {
			return nil, errFinding
		}
		return answer(r, filter)
	})
}

func (s *Server) getSearch(r *http.Request, filter request.Filter) (any, error) {
	query := r.URL.Query()
	limit, err := numberIn(query, "limit", defaultPage, 1, request.MaxNewest)
	if err != nil {
		return nil, err
	}
	var after request.Rank
	if page := query.Get("page"); page != "" {
		if after, err = request.ParsePage(page); err != nil {
			return nil, refusal(schema.BadRequest, "page: %v", err)
		}
	}
	found, err := s.backend.Search(r.Context(), filter, after, limit)
	answer := schema.Found{Verdicts: orEmpty(found.Verdicts), More: found.Last.Index != 0, ShardsMissing: found.Missing}
	if answer.More {
		answer.Next = found.Last.Page()
	}
	return answer, err
}

func (s *Server) getSummary(r *http.Request, filter request.Filter) (any, error) {
	query := r.URL.Query()
	by, err := request.ParseGrouping(query.Get("group_by"))
	if err != nil {
		return nil, refusal(schema.BadRequest, "group_by: %v", err)
	}
	if query.Has("minutes") && by&request.ByMinute == 0 {
		return nil, refusal(schema.BadRequest, "minutes goes only with a grouping by minute")
	}
	minutes, err := numberIn(query, "minutes", 1, 1, maxBucketMinutes)
	if err != nil {
		return nil, err
	}
	limit, err := numberIn(query, "limit", defaultGroups, 0, maxGroups)
	if err != nil {
		return nil, err
	}
	counted, err := s.backend.Summary(r.Context(), filter, by, minutes)
	if counted.TooLarge {
		return nil, refusal(schema.BadRequest, "this summary has too many groups to count: narrow the filter, group by less, or put more minutes in a group")
	}
	summary := schema.SummaryOf(&counted, by, limit)
	summary.WholeSince = s.wholeSince(&filter, counted.Horizon)
	return summary, err
}

// wholeSince returns the time before which some of a filter's verdicts may have expired, or else the zero time.
// The present retention does not tell what has gone under an earlier one, and the horizon of the shards does.
func (s *Server) wholeSince(filter *request.Filter, horizon int64) time.Time {
	view := s.backend.Standing().View
	if filter.Open {
		if since := time.Now().Add(-view.TimeoutsOf(filter.Entity).RetainIdle); filter.Since < since.UnixMilli() && horizon > 0 {
			return since.Truncate(time.Minute).UTC()
		}
		return time.Time{}
	}
	kept := view.ShortestRetention()
	if t := view.TimeoutsOf(filter.Entity); filter.Entity != "" {
		kept = min(t.Retain, t.RetainIdle)
	}
	if since := time.Now().Add(-kept); kept != 0 && filter.Since < since.UnixMilli() {
		horizon = max(horizon, since.UnixMilli()/request.Minute+1)
	}
	if since := horizon * request.Minute; horizon > 0 && filter.Since < since {
		return time.UnixMilli(since).UTC()
	}
	return time.Time{}
}
