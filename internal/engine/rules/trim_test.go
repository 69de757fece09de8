package rules

import (
	"bytes"
	"slices"
	"testing"
)

func TestTrimKeepsOnlyWhatRulesRead(t *testing.T) {
	set, err := Parse([]byte(`entity: e
rules:
  - {name: guard, never: "a[attrs.size.kg > 2 && has(attrs.card.pin)]"}
  - {name: match, when: t as t, require: a as x, where: x.id == t.id && x.size.cm > 1}
  - {name: whole, never: "w[size(attrs) > 1]"}
  - {name: plain, never: p}
`))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ typ, attrs, want string }{
		{"a", `{"note":"x", "id": [1, 2], "size":{"kg":3,"by":"x","cm":4}, "card":{"pin":1234}}`, `{"id":[1, 2],"size":{"cm":4,"kg":3},"card":{"pin":null}}`},
		{"a", `{"id":1,"\u0069d":2,"card":{"pin":{"secret":1}}}`, `{"id":2,"card":{"pin":{}}}`},
		{"a", `{"size":"secret","card":["secret"]}`, `{"size":null,"card":[]}`},
		{"a", `{"note":"x"}`, `{}`},
		{"a", ``, ``},
		{"w", `{"a":1,"b":2}`, `{"a":1,"b":2}`},
		{"p", `{"a":1}`, ``},
		{"unnamed", `{"a":1}`, ``},
	} {
		typ := set.Entity("e").Type(c.typ)
		got := set.Entity("e").Trim(nil, typ, []byte(c.attrs))
		if string(got) != c.want {
			t.Errorf("%s %s is trimmed to %s, not %s", c.typ, c.attrs, got, c.want)
		}
		if typ == nil {
			continue
		}
		for _, role := range typ.Roles {
			for _, p := range slices.Concat(typ.Paths, role.Term.Guard.Paths()) {
				if !bytes.Equal(p.Extract(got), p.Extract([]byte(c.attrs))) {
					t.Errorf("%v differs between %s and %s", p, c.attrs, got)
				}
			}
		}
	}
}
