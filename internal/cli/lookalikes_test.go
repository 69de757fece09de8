package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCheckNamesATypeThatNearlyEqualsOneOfTheRules(t *testing.T) {
	rules := filepath.Join(t.TempDir(), "rules.yaml")
	if err := os.WriteFile(rules, []byte("entity: p\nrules: [{name: r, when: released, require: cleared}]"), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]int{"CLEARED": 1, "cleared.": 1, "ｃｌｅａｒｅｄ": 1, "cleared": 0, "cleaned": 0} {
		events := fmt.Sprintf(`{"entity":"p","key":"a","type":%[1]q,"source":"s","seq":1}`+"\n"+`{"entity":"p","key":"b","type":%[1]q,"source":"s","seq":1}`, name)
		if _, _, notes := runOnFiles(t, events, "check", "--rules", rules, "-"); strings.Count(notes, "line 1: the type \""+name) != want || strings.Contains(notes, "line 2") {
			t.Errorf("%s: the notes are %q", name, notes)
		}
	}
}
