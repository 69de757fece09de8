package verdict

import (
	"encoding/json"
	"strings"
	"testing"

	"rove.example/rove/internal/base/codec"
)

func TestServiceOf(t *testing.T) {
	for source, want := range map[string]string{
		"billing.eu.Xy-3_a09#12": "billing.eu", "billing#2": "billing", "db.5f0c": "db", "depot-4": "depot", "depot-5-1.0.Xy-3_a09#1": "depot",
		"s3": "s3", "oauth2-7": "oauth2", "pay-v2": "pay-v2", "10.0.0.7": "10.0.0.7", "#1": "#1", "": "",
		"depot-4-0f8fad5b-d9cb-469f-a165-70867728950e": "depot", "0F8FAD5B-D9CB-469F-A165-70867728950E": "unnamed", "shop/00f067aa0ba902b7": "shop",
		"4bf92f3577b34da6a3ce929d0e0e4736/00f067aa0ba902b7.end": "unnamed", "news-feed-facade": "news-feed-facade", "3f2a9c1b7d4e": "3f2a9c1b7d4e",
		"x" + strings.Repeat("é", 100): "x" + strings.Repeat("é", 59),
	} {
		if got := ServiceOf(source); got != want {
			t.Errorf("the service of %q is %q, not %q", source, got, want)
		}
	}
}

func TestAFindingSurvivesBothEncodings(t *testing.T) {
	for _, f := range []Finding{{}, {To: "a"}, {Absent, "x", "", "a", ""}, {Unlinked, `"x" -> y`, "a", "b", `{"id":9007199254740993}`}} {
		v, parsed := Verdict{Entity: "e", Key: "k", Outcome: Inconclusive, Reason: NoStart, Set: "s", Finding: f.Pack()}, Verdict{}
		err := json.Unmarshal(AppendJSON(nil, &v), &parsed)
		if read := ReadBinary(new(codec.NewReader(AppendBinary(nil, &v))), "e", "k"); err != nil || parsed != v || read != v || v.Finding.Unpack() != f {
			t.Errorf("%+v comes back as %+v and %+v (%v)", f, read, parsed, err)
		}
	}
}

func TestIsLink(t *testing.T) {
	for c, want := range map[[3]string]bool{
		{"a -> b", "a", "b"}: true, {"a->b", "a", "b"}: true, {"b", "", "b"}: true, {"a->b", "", "a->b"}: true,
		{"b->a", "a", "b"}: false, {"b", "a", "b"}: false, {"a->b", "", "b"}: false, {"->b", "", "b"}: false,
	} {
		if IsLink(c[0], c[1], c[2]) != want {
			t.Errorf("%q does not give %v", c, want)
		}
	}
}
