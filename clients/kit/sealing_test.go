package kit

import (
	"slices"
	"testing"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/verify/streamtest"
)

// A client that opened such a token would tell an outsider that a guess of its bearer token is right.
func TestTheBearerTokenOpensTokensOnlyAsTheExtraSecret(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		guesser, err := causal.NewSealer("bearer")
		if err != nil {
			t.Fatal(err)
		}
		for extra, want := range map[string]string{"": "missing", "bearer": "paid"} {
			node := streamtest.Start(t, 1)
			writer := startAgent(t, command, "ROVE_URL="+node.URL)
			reader := startAgent(t, command, "ROVE_URL="+node.URL, "ROVE_TOKEN=bearer", "ROVE_CONTEXT_EXTRA_SECRET="+extra)
			token, err := guesser.Parse(writer.must(t, step{Do: "begin", Name: "job"},
				step{Do: "emit", Flow: "job", Key: "P1", Type: "paid"}, step{Do: "settle"}, step{Do: "export", Flow: "job"}))
			if err != nil {
				t.Fatal(err)
			}
			sealed, _ := guesser.Fit(token, 1000)
			reader.must(t, step{Do: "import", Name: "job", Text: sealed}, step{Do: "emit", Flow: "job", Key: "P1", Type: "released"}, step{Do: "settle"})
			if past := node.Past("P1", "released"); !slices.Equal(past, []string{want}) {
				t.Errorf("with the extra secret %q, the release follows %q", extra, past)
			}
		}
	})
}
