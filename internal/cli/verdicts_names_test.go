package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAMisspeltNameIsNotARuleWithNoVerdicts(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := `{}`
		if r.URL.Path == "/v1/rules/status" {
			answer = `{"rules":[{"entity":"parcel","rule":"order"}],"others":[{"entity":"truck","rule":"old"}]}`
		}
		if r.URL.Path == "/v1/rules/versions" {
			answer = `{"version":2,"in_use":[{"entity":"van","version":1,"monitors":1}]}`
		}
		if r.URL.Path == "/v1/verdicts" {
			w.Header().Set("Content-Type", "application/x-ndjson")
			answer = `{"cursor":"c","complete":true}` + "\n"
		}
		_, _ = io.WriteString(w, answer)
	}))
	defer node.Close()
	for names, want := range map[[2]string]int{
		{"van", ""}: 0, {"van", "former"}: 0,
		{"parcel", "order"}: 0, {"", "order"}: 0, {"parcel", "*"}: 0, {"truck", ""}: 0, {"", "old"}: 0,
		{"", "odrer"}: ExitFailure, {"parcle", ""}: ExitFailure, {"truck", "order"}: ExitFailure,
	} {
		if code, _, notes := runOnFiles(t, "", "verdicts", "--url", node.URL, "--entity", names[0], "--rule", names[1]); code != want {
			t.Errorf("%q: exit %d, want %d: %s", names, code, want, notes)
		}
	}
}
