package check

import (
	"fmt"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

func TestAnEndedKeyLeavesMemoryWithItsPieces(t *testing.T) {
	const values = 10
	set, err := rules.Parse([]byte("entity: f\nends: [end]\nrules:\n- {name: r, when: t as t, require: x as x, where: x.v.startsWith(t.v)}\n"))
	if err != nil {
		t.Fatal(err)
	}
	f, entity, seqs := newFolder(t.Context()), set.Entity("f"), map[string]uint64{}
	defer f.close()
	fold := func(key, typ, value string) []verdict.Verdict {
		seqs[key]++
		e := event.Event{Key: key, Type: typ, ID: event.ID{Source: "s", Seq: seqs[key]}, Attrs: fmt.Appendf(nil, `{"v":%q}`, value)}
		verdicts, err := f.fold(newName(entity, key), &e)
		if err != nil {
			t.Fatal(err)
		}
		return verdicts
	}
	for i := range values {
		fold("large", "x", fmt.Sprint(i, strings.Repeat("v", 60_000)))
	}
	fold("large", "end", "")
	for i := range lingering {
		fold(fmt.Sprint(i), "end", "")
	}
	if f.keys.get(newName(entity, "large")) != nil {
		t.Fatal("the large key is still in memory")
	}
	for i := range values + 1 {
		if got := fold("large", "t", fmt.Sprint(i, "v")); len(got) != 1 || (got[0].Outcome == verdict.Satisfied) != (i < values) {
			t.Errorf("value %d: got %v", i, got)
		}
	}
}
