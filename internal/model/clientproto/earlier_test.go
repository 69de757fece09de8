package clientproto

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
)

func TestAClientRefusesAnEarlierNode(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if conn, err := AcceptLine(w); err == nil { // which switches with none of a stream's headers
			conn.Close()
		}
	}))
	defer server.Close()
	node, _ := url.Parse(server.URL)
	if _, err := DialPaced(t.Context(), node, "", nil); err == nil || !strings.Contains(err.Error(), "upgrade the nodes first") {
		t.Errorf("the dial gave %v", err)
	}
}
