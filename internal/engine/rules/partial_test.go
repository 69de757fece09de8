package rules

import (
	"strings"
	"testing"
)

func TestOnlyWhatHangsOnAnUnknownMemberIsUnknown(t *testing.T) {
	t.Parallel()
	attrs := []byte(strings.ReplaceAll(`{"old":{"a":?,"n":5},"new":{"a":?,"n":6},"known":{"a":null,"n":5},"nested":{"row":{"a":?}}}`, "?", UnknownJSON))
	for text, want := range map[string]Truth{
		`attrs.old != null && attrs.old.n != attrs.new.n`: True,
		`attrs.old == null`:                         False,
		`attrs.nested != null`:                      True,
		`"n" in attrs.new && size(attrs.new) == 2`:  True,
		`"b" in attrs.new`:                          False,
		`attrs.new.exists(k, attrs.new[k] == 6)`:    True,
		`[attrs.old] == [attrs.new]`:                False,
		`attrs.old.a == null`:                       Unknown,
		`attrs.old == attrs.old`:                    Unknown,
		`[attrs.old] == [attrs.old]`:                Unknown,
		`[attrs.nested] == [attrs.nested]`:          Unknown,
		`attrs.old == attrs.known`:                  Unknown,
		`attrs.old == {"a": null, "n": 5}`:          Unknown,
		`{"a": 1, "n": 5} != attrs.old`:             Unknown,
		`attrs.old in [attrs.known]`:                Unknown,
		`attrs.known in [attrs.old]`:                Unknown,
		`attrs.old.all(k, attrs.old[k] != null)`:    Unknown,
		`attrs.old.exists(k, attrs.old[k] == null)`: Unknown,
	} {
		if got := new(Evaluator).Guard(compileGuard(t, text), attrs); got != want {
			t.Errorf("%s is %v, want %v", text, got, want)
		}
	}
}
