package ruletest

import (
	"strings"
	"testing"
)

func TestATabInAValueIsNotDeleted(t *testing.T) {
	if _, err := Parse([]byte("tests:\n  - name: a\tb\n")); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("without quotes: %v", err)
	}
	if f, err := Parse([]byte("tests:\n  - name: 'a\tb'\t# a comment\n")); err != nil || f.Tests[0].Name != "a\tb" {
		t.Errorf("in quotes: %v", err)
	}
}
