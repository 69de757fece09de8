package mapping

import (
	"strconv"
	"testing"

	"github.com/cespare/xxhash/v2"
)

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

func parse(t *testing.T, items string) *Mapping {
	t.Helper()
	m, err := Parse("{log: true, events: ["+items+"]}", []string{"value"})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestAnEntityKeepsItsPlaceThroughAnUpgradeThatAddsAnID(t *testing.T) {
	old := parse(t, "{entity: order, key: value.k, type: value.t}")
	stored := map[string]int64{strconv.FormatUint(xxhash.Sum64String(Selection(old.Entries)), 36): 7}
	if got := parse(t, "{entity: order, key: value.k, type: value.t, id: value.id}").RenameEntities(stored); got["order"] != 7 {
		t.Errorf("%v became %v", stored, got)
	}
}

func TestANamingGivesEachEventItsItemsID(t *testing.T) {
	m := parse(t, `{entity: e, key: value.a, type: value.t, id: value.n, match: "false"}, {entity: e, key: value.a, type: value.t, id: value.n + 1},
		{entity: e, key: value.b, type: value.t, id: value.n + 2}, {entity: e, key: value.a, type: value.t}, {entity: e, key: value.a, type: value.t, id: value.n + 3}`)
	naming, err := Parse(m.Namings()["e"], []string{"value"})
	if err != nil {
		t.Fatal(err)
	}
	inputs := func(string) []byte { return []byte(`{"a":"A","b":"B","n":0}`) }
	for key, ids := range map[string][]string{"A": {"1", "", "3", ""}, "B": {"2"}} {
		for earlier, want := range ids {
			if got := new(Mapper).Named(naming, key, earlier, inputs); got.ID != want {
				t.Errorf("event %d of %s has the id %q", earlier, key, got.ID)
			}
		}
	}
}
