package clientproto

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
)

func TestAWriterOfNotesRefusesAnEarlierNode(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, err := Accept(w, r, Greeting{Node: 1}); err == nil {
			conn.Close()
		}
	}))
	defer server.Close()
	node, _ := url.Parse(server.URL)
	if _, err := DialPaced(t.Context(), node, "", nil); err == nil || !strings.Contains(err.Error(), "upgrade the nodes first") {
		t.Errorf("the dial gave %v", err)
	}
}
