package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
)

func TestEachLookalikeIsToldOnceWithItsFirstLine(t *testing.T) {
	set, err := rules.Parse([]byte(`
entity: parcel
rules: [{name: r, when: sent_out, require: paid}]
---
entity: truck
rules: [{name: r, when: left, require: paid}]
`))
	if err != nil {
		t.Fatal(err)
	}
	var in strings.Builder
	for key := range 10_000 { // several blocks
		for seq, typ := range []string{"Sent-Out", "PAID", "weighed"} {
			for _, entity := range []string{"parcel", "truck"} {
				fmt.Fprintf(&in, `{"entity":%q,"key":"k%d","type":%q,"source":"s","seq":%d}`+"\n", entity, key, typ, seq+1)
			}
		}
	}
	var got []Lookalike
	if _, err := Run(t.Context(), set, strings.NewReader(in.String()), Options{Lookalike: func(l Lookalike) { got = append(got, l) }}); err != nil {
		t.Fatal(err)
	}
	want := []Lookalike{{1, "parcel", "Sent-Out", "sent_out"}, {3, "parcel", "PAID", "paid"}, {4, "truck", "PAID", "paid"}}
	if !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
