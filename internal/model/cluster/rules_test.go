package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// deploys returns a function that gives a file of so many rules, with one of them rewritten at each call.
func deploys(rules int) func() []byte {
	random := rand.New(rand.NewPCG(1, 2))
	rule := func() string {
		const text = "  - name: rule-%x\n    when: t%x\n    require: t%x as a -> t%x as b\n    where: a.n + %d < b.n\n"
		return fmt.Sprintf(text, random.Uint32(), random.IntN(4096), random.IntN(4096), random.IntN(4096), random.IntN(1000))
	}
	file := make([]string, rules)
	for i := range file {
		file[i] = rule()
	}
	return func() []byte {
		file[random.IntN(rules)] = rule()
		return []byte("entity: parcel\nrules:\n" + strings.Join(file, ""))
	}
}

func TestManyVersionsOfTheRulesTakeLittleRoom(t *testing.T) {
	const versions = 1000
	v, next := &View{}, deploys(200)
	for range versions {
		text := next()
		v.AddRules(text)
		v.AddRules(text)
	}
	packed := v.rulesBytes() - packAbove
	if t.Log(packed/versions, "bytes a version, for a file of", len(next())); len(v.Rules) != versions || packed > 400*versions {
		t.Fatalf("%d versions take %d bytes", len(v.Rules), packed)
	}
	next = deploys(200)
	for version := range uint64(versions) {
		if text, err := v.RulesText(version + 1); err != nil || string(text) != string(next()) {
			t.Fatalf("version %d reads as other text (%v)", version+1, err)
		}
	}
}

func TestFullHistoryOfRulesRefusesOnlyNewText(t *testing.T) {
	for size, full := range map[int]bool{MaxStoredRules/2 - 1: false, MaxStoredRules / 2: true, MaxStoredRules: true} {
		v := inUse(size)
		if err := v.RoomForRules(randomText(0, 4*smallChange)); errors.Is(err, ErrRulesFull) != full {
			t.Errorf("%d bytes: new text got %v", size, err)
		}
		if err := v.RoomForRules([]byte("newest")); err != nil {
			t.Errorf("%d bytes: the same text got %v", size, err)
		}
	}
}
