package apiclient

import (
	"net/http"
	"sync/atomic"
	"testing"
)

// Commands give up at once if no node answers, and wait if one is only not ready.
func TestANodesAnswerCountsForMoreThanALaterNodesSilence(t *testing.T) {
	var calls atomic.Int32
	client := clientOf(t, answering(http.StatusServiceUnavailable, `{"code":"not_ready","error":"soon"}`, &calls),
		func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	if err := client.Ready(t.Context()); StatusOf(err) != http.StatusServiceUnavailable {
		t.Errorf("got %v", err)
	}
}
