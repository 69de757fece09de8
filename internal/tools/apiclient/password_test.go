package apiclient

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestErrorsShowNoPasswordOfAURL(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"no answer": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"a refusal": http.NotFound,
		"no node":   func(http.ResponseWriter, *http.Request) {},
	} {
		server := httptest.NewServer(handler)
		defer server.Close()
		for _, scheme := range []string{"http", "ftp"} {
			client, err := New(Config{URLs: []string{scheme + "://ops:hunter2@" + server.Listener.Addr().String()}})
			if err == nil {
				_, err = client.Verdicts(t.Context(), Query{})
			}
			if err == nil || strings.Contains(err.Error(), "hunter2") {
				t.Errorf("%s over %s gave %v", name, scheme, err)
			}
		}
	}
}
