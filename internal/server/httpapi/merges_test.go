package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"rove.example/rove/internal/model/cluster"
)

// inFormat is a backend whose cluster has a given format.
type inFormat struct {
	Backend
	view cluster.View
}

func (b *inFormat) Standing() *Standing { return &Standing{View: &b.view} }

func TestRulesWithAMergeKeyWaitUntilAllNodesCanReadThem(t *testing.T) {
	for _, format := range []uint64{cluster.FifthFormat - 1, cluster.FifthFormat} {
		var view cluster.View
		view.Format = format
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPut, rulesPath, strings.NewReader(testRules+"labels: {<<: {team: a}}"))
		_, _, err := (&Server{backend: &inFormat{view: view}}).readRules(httptest.NewRecorder(), r)
		if (err == nil) != (view.Format == cluster.FifthFormat) {
			t.Errorf("format %d: %v", view.Format, err)
		}
	}
}
