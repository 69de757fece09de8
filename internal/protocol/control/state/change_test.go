package state

import (
	"reflect"
	"testing"

	"rove.example/rove/internal/model/cluster"
)

// changedShards compares by hand, for speed, so a new field could be left out of every change.
func TestAChangeCarriesEveryFieldOfAShard(t *testing.T) {
	old := &State{Voters: []Voter{{ID: 1, Node: 1}}}
	old.Index, old.Nodes, old.Shards = 1, []cluster.Node{{ID: 1}}, make([]cluster.Shard, 1)
	for field := range reflect.TypeFor[cluster.Shard]().Fields() {
		next := old.Draft()
		change(reflect.ValueOf(&next.Shards[0]).Elem().FieldByIndex(field.Index))
		got, err := old.Apply(Diff(old, next))
		if err != nil || old.Same(next) || !reflect.DeepEqual(got.Shards, next.Shards) {
			t.Errorf("a change of %s is lost (%v)", field.Name, err)
		}
	}
}

func change(v reflect.Value) {
	switch {
	case v.CanUint():
		v.SetUint(1)
	case v.CanInt():
		v.SetInt(1)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
	default:
		change(v.Field(0))
	}
}
