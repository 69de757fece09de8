package rules

import (
	"strings"
	"testing"
)

func TestABuiltInEntityTakesNoRules(t *testing.T) {
	t.Parallel()
	const process = "entity: rove.process\nrules: [{name: r, never: vanished}]\n"
	for text, entities := range map[string]int{process: 0, process + "---\nentity: e\nrules: [{name: r, never: a}]\n": 1} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), "is built in") {
			t.Errorf("a new file gets %v", err)
		}
		for _, load := range []func([]byte) (*Set, error){Load, new(Loader).Load} {
			set, err := load([]byte(text))
			if err != nil || len(set.Entities()) != entities || len(set.Lapses) != 1 {
				t.Fatalf("a stored file is read as %+v, %v", set, err)
			}
		}
	}
}
