package httpapi

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
)

// parameters lists what each call with a fixed path under /v1/ takes in its query or form. Any other takes none.
var parameters = map[string][]string{
	verdictsPath:            withFilter("after", "follow", "part"),
	holdPath:                withFilter("after", "part"),
	searchPath:              withFilter("limit", "page", "reopened"),
	summaryPath:             withFilter("group_by", "limit", "minutes"),
	newestPath:              {"entity", "limit", "outcome", "rule", "shadow"},
	"/v1/drop-filters/end":  {"id"},
	schema.ArchiveRulesPath: {"after"},
	tokenPath:               {"entity", "key"},
	removePath:              {"node"},
	withdrawPath:            {"entity", "rule"},
}

func withFilter(names ...string) []string {
	return slices.Sorted(slices.Values(append(names, request.FilterParameters...)))
}

// conditions are the headers that make a change depend on the present state. Only a change of a rule set supports any.
var conditions = []string{"If-Match", "If-None-Match", "If-Unmodified-Since"}

// checkCall refuses a call whose query or conditions would be ignored.
func checkCall(r *http.Request) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return refusal(schema.BadRequest, "the query can't be read: %v; write a semicolon as %%3B, and a percent sign as %%25", err)
	}
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		for _, name := range conditions {
			if len(r.Header[name]) > 0 && (setIn(r.URL.Path) == "" || !strings.HasSuffix(name, "Match")) {
				return refusal(schema.BadRequest, "this call does not support the header %s, so nothing was changed", name)
			}
		}
	}
	return checkParameters(r, query)
}

func parametersOf(r *http.Request) []string {
	switch path := r.URL.Path; {
	case strings.HasPrefix(path, monitorsPath):
		return []string{"shadow"}
	case setIn(path) == "", path == ruleSetsPath+"/"+setIn(path)+"/history":
		return parameters[path]
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		return []string{"version"}
	}
	return []string{"dry_run", "existing_keys"}
}

func checkParameters(r *http.Request, given url.Values) error {
	if len(given) == 0 || !strings.HasPrefix(r.URL.Path, "/v1/") {
		return nil
	}
	known := parametersOf(r)
	for _, name := range slices.Sorted(maps.Keys(given)) {
		switch {
		case len(known) == 0:
			return refusal(schema.BadRequest, "this call takes no parameters, and got %.40q", name)
		case !slices.Contains(known, name):
			return refusal(schema.BadRequest, "this call takes no parameter %.40q, only %s", name, strings.Join(known, ", "))
		case len(given[name]) > 1 && !slices.Contains(request.RepeatedParameters, name):
			return refusal(schema.BadRequest, "the parameter %s may be given only once", name)
		}
	}
	return nil
}
