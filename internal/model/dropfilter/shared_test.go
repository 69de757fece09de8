package dropfilter

import (
	"bytes"
	"strconv"
	"sync"
	"testing"
)

func TestSharedAgreesWithFilter(t *testing.T) {
	const writers, keys = 4, 50_000
	shared, plain := new(Shared), New()
	var wg sync.WaitGroup
	for first := range writers {
		wg.Go(func() {
			for n := first; n < keys; n += writers {
				shared.Add(MarkOf("parcel", strconv.Itoa(n)))
			}
		})
	}
	for n := range keys {
		plain.Add("parcel", strconv.Itoa(n))
	}
	if wg.Wait(); !bytes.Equal(shared.Copy(), plain) {
		t.Fatal("the filters differ")
	}
	for n := range 2 * keys {
		if key := strconv.Itoa(n); shared.Has(MarkOf("parcel", key)) != plain.Has("parcel", key) {
			t.Fatalf("they disagree on %s", key)
		}
	}
}
