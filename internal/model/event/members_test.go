package event

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// encoding/json keeps the last of two members with one name, as rules do.
func TestTheDigestCountsOnlyTheLastMemberOfAName(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var object func(depth int) string
	object = func(depth int) string {
		var members []string
		for range random.IntN(1 + 40>>(2*depth)) {
			value := fmt.Sprint(random.IntN(3))
			if random.IntN(4) == 0 {
				value = "[" + object(depth+1) + "]"
			}
			members = append(members, fmt.Sprintf(`"%s%d":%s`, []string{"n", `\u006e`}[random.IntN(2)], random.IntN(60>>(3*depth)+1), value))
		}
		return "{" + strings.Join(members, ",") + "}"
	}
	digest := func(attrs []byte) uint64 {
		e := Event{Entity: "e", Key: "k", Type: "t", ID: ID{"s", 1}, Attrs: attrs}
		if err := e.Seal(); err != nil {
			t.Fatal(err)
		}
		return e.Digest
	}
	for range 500 {
		attrs := []byte(object(0))
		var value any
		if err := json.Unmarshal(attrs, &value); err != nil {
			t.Fatal(err)
		}
		if plain, err := json.Marshal(value); err != nil || digest(attrs) != digest(plain) {
			t.Fatalf("%s and %s differ: %v", attrs, plain, err)
		}
	}
}
