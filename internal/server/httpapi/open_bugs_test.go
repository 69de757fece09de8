package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"rove.example/rove/internal/verify/known"
)

func TestANodeWithNoTokenRefusesAForeignNameWithNoDot(t *testing.T) {
	s := New(newFake(), Options{Listen: "node.example:7701"})
	defer s.Close()
	r, w := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/openapi.yaml", nil), httptest.NewRecorder()
	r.Host = "stranger:7701"
	var broken error
	if s.ServeHTTP(w, r); w.Code != http.StatusForbidden {
		broken = fmt.Errorf("it answers with %d", w.Code)
	}
	known.Bug(t, broken, "it answers with 200")
}
