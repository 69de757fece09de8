package aged

import (
	"testing"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/kestrel"
)

func TestEachCopyStartsWithTheParcelsAndLeavesTheImageAlone(t *testing.T) {
	cache, binary := t.TempDir(), local.Build(t)
	// The second round names no binary, so it can only pass with the first one's image.
	for _, maker := range []string{binary, "none"} {
		t.Run("", func(t *testing.T) {
			image, err := Open(t.Context(), cache, maker, 100)
			if err != nil {
				t.Fatal(err)
			}
			defer image.Close()
			o := local.Options{Binary: binary, Dir: t.TempDir()}
			if err := image.Restore(&o); err != nil {
				t.Fatal(err)
			}
			node := local.StartTest(t, o).Nodes[0].Client()
			m, err := node.Monitor(t.Context(), kestrel.Entity, Key)
			if err != nil || len(m.Verdicts) == 0 || image.Parcels < 100 {
				t.Fatalf("of %d parcels, %s is %+v: %v", image.Parcels, Key, m, err)
			}
			if _, err := node.Monitor(t.Context(), kestrel.Entity, "later"); err == nil {
				t.Error("an earlier copy's key is in the image")
			}
			event := `{"entity":"parcel","key":"later","type":"created","source":"shop","seq":1}`
			if _, err := node.Send(t.Context(), []byte(event)); err != nil {
				t.Fatal(err)
			}
		})
	}
}
