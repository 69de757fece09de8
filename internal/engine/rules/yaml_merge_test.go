package rules

import (
	"fmt"
	"strings"
	"testing"
)

func TestAMergeKeyAddsTheFieldsThatAMappingLacks(t *testing.T) {
	doubling := "- &m0 {a: 1, b: true}\n"
	for i := range 400 {
		doubling += fmt.Sprintf("- &m%d {<<: [*m%d, *m%[2]d]}\n", i+1, i)
	}
	for text, want := range map[string]string{
		"- &m {a: 1, b: True}\n- {a: 2, <<: *m}":           "2 true",
		"- &m {a: 1, b: true}\n- <<: [{b: FALSE}, *m, {}]": "1 false",
		"- &m {a: 1}\n- &n {<<: *m, b: false}\n- {<<: *n}": "1 false",
		doubling:        "1 true",
		"- &m {<<: *m}": "merge only", "- {<<: *unknown}": "merge only", "- {<<: [a]}": "merge only",
	} {
		var got string
		err := ReadFile([]byte(text), "", func(file Field) {
			for _, item := range file.List("an item", "") {
				f := item.Mapping("", nil, "a", "b")
				got = f["a"].Text() + " " + f["b"].Choice("true", "false")
			}
		})
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%.80q gives %.200s", text, got)
		}
	}
}
