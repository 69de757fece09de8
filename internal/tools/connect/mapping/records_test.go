package mapping

import "testing"

func TestAStoredMappingIsTheSame(t *testing.T) {
	names := []string{"value", "key"}
	m, err := Parse(`
log: true
events:
  - {match: 'value.a < 1 && key != "é\"\\ 😀"', entity: order, key: key, type: value.t, types: [a, b], attrs: {n: value.n, "a b": '{"x": 1}'}, id: value.id, time: value.at}
  - entity: other
    key: |
      value.k // the key
    type: '"t"'
    attrs: value
    seq: value.n
`, names)
	if err != nil {
		t.Fatal(err)
	}
	again, err := Parse(m.Text(), names)
	if err != nil || again.Digest != m.Digest || again.Text() != m.Text() {
		t.Errorf("%s gave %+v, %v", m.Text(), again, err)
	}
}
