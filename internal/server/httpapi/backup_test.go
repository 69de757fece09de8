package httpapi

import (
	"io"
	"net/http"
	"testing"
)

func TestAShardWhoseCopyFailsHalfWayDoesNotPassForWhole(t *testing.T) {
	h := start(t)
	resp, err := h.http.Client().Do(h.request(http.MethodGet, backupPath+"shards/0", nil))
	h.must(err)
	defer resp.Body.Close()
	if _, err = io.Copy(io.Discard, resp.Body); resp.StatusCode != http.StatusOK || err == nil {
		t.Errorf("the shard gives %s, and then %v", resp.Status, err)
	}
	h.contains(h.get(backupPath+"shards/4096", http.StatusNotFound), "numbered from 0")
}
