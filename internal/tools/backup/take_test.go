package backup

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/tools/apiclient"
)

func TestABackupHasTheFormatThatItsClusterHadAtItsEnd(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"format":%d}`, cluster.OldestFormat) }))
	defer node.Close()
	client, err := apiclient.New(apiclient.Config{URLs: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	for atEnd, want := range map[uint64]int{cluster.OldestFormat: cluster.SixthFormat, cluster.SixthFormat: cluster.SixthFormat, cluster.Format: cluster.Format} {
		check := func(_, _ []byte) (uint64, error) { return atEnd, nil }
		if manifest, err := Take(t.Context(), client, t.TempDir(), Options{Rate: 1 << 30, Check: check}); err != nil || manifest.Format != want {
			t.Errorf("a cluster of format %d gives %+v (%v)", atEnd, manifest, err)
		}
	}
}
