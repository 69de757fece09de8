package check

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

func TestALongKeyFindsItsRetiredSourcesInTheArchive(t *testing.T) {
	const events = 70_000 // more sources than a state can hold
	set, err := rules.Parse([]byte("entity: f\nrules:\n- {name: r, when: a as t, assert: 'count(\"a\") == t.n'}\n"))
	if err != nil {
		t.Fatal(err)
	}
	f := newFolder(t.Context())
	defer f.close()
	fold := func(n int) []verdict.Verdict {
		e := event.Event{Key: "k", Type: "a", ID: event.ID{Source: fmt.Sprint("s", n), Seq: 1}, Attrs: fmt.Appendf(nil, `{"n":%d}`, n)}
		if n > 1 {
			e.After = []event.ID{{Source: fmt.Sprint("s", n-1), Seq: 1}}
		}
		verdicts, err := f.fold(newName(set.Entity("f"), "k"), &e)
		if err != nil {
			t.Fatal(err)
		}
		return verdicts
	}
	for n := 1; n <= events; n++ {
		if got := fold(n); len(got) != 1 || got[0].Outcome != verdict.Satisfied {
			t.Fatalf("event %d got %v", n, got)
		}
		if got := fold(1 + n/3); len(got) > 0 {
			t.Fatalf("a repeat got %v", got)
		}
	}
}
