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
