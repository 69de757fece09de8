package rules

import (
	"fmt"
	"strings"
	"testing"
)

func TestSetsThatShareNoEntityShareTheRoomForCompiledRules(t *testing.T) {
	types := "t"
	for i := range 2000 {
		types += fmt.Sprint(",t", i)
	}
	file, err := Parse(fmt.Appendf(nil, "entity: e\nends: [%s]\nrules: [{name: r, when: t, require: '*%s'}]\n", types, strings.Repeat(" -> *", 29)))
	if err != nil {
		t.Fatal(err)
	}
	inForce, size := &Set{byName: map[string]*Entity{}}, file.Entity("e").roleBytes()
	for i := range maxCompiledBytes / size {
		if clashes := file.Clashes("new", inForce); clashes != nil {
			t.Fatalf("beside %d others: %v", i, clashes)
		}
		inForce.add(&Entity{Name: fmt.Sprint("other", i), Settings: file.Entity("e").Settings, Rules: file.Entity("e").Rules})
	}
	if clashes := file.Clashes("new", inForce); len(clashes) != 1 || !strings.Contains(clashes[0].Message, tooLargeCompiled) {
		t.Errorf("the clashes are %v", clashes)
	}
}
