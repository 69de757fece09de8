package instance

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
)

type triggers struct{ typ *rules.Type }

func (triggers) Count() int             { return 1000 }
func (x triggers) Type(int) *rules.Type { return x.typ }

func TestATableAgreesWithAListThroughItsCompactions(t *testing.T) {
	set, err := rules.Parse([]byte("entity: e\nrules:\n- {name: a, when: t, expect: x, within: 3s}\n" +
		"- {name: b, when: t, expect: y, within: 1s}\n- {name: c, when: t, expect: z, within: 3s}"))
	if err != nil {
		t.Fatal(err)
	}
	entity := set.Entity("e")
	type modelled struct {
		Opening
		answered bool
	}
	for seed := range uint64(50) {
		r := rand.New(rand.NewPCG(seed, 3))
		var table Table
		var want []modelled
		read := func(records []byte) {
			var prefix Prefix
			for in := codec.NewReader(records); in.Len() > 0; {
				switch tag := in.Byte(); tag {
				case TagTime, TagStated, TagEarly, TagLead, TagRecorded:
					prefix.Read(&in, tag)
				default:
					table.Read(&in, tag, &prefix, triggers{entity.Type("t")})
				}
				if in.Err() != nil {
					t.Fatalf("seed %d: %x is refused", seed, records)
				}
			}
		}
		table.Reset(entity)
		for step := range 300 {
			open, chosen := slices.Collect(table.Open()), r.IntN(len(want)+1)
			switch n := r.IntN(20); {
			case n < 7 || chosen == len(want):
				var list []Opening
				prefix := []Prefix{{}, {}, {Stated: time.Second}, {Early: time.Second}, {Record: "r"}, {Time: time.Unix(5, 6), Lead: time.Second}}[r.IntN(6)]
				for _, rule := range entity.Rules[r.IntN(3):] {
					list = append(list, Opening{prefix, rule, step, time.Duration(step+r.IntN(5)/4+1)*time.Second + prefix.afterStart(rule)})
					want = append(want, modelled{Opening: list[len(list)-1]})
				}
				read(AppendOpen(nil, list))
			case n < 16:
				read(AppendSettle(nil, open[chosen].Number))
				want = slices.Delete(want, chosen, chosen+1)
			case n < 18 && !want[chosen].answered:
				read(AppendAnswers(nil, []int{open[chosen].Number}, "answered"))
				want[chosen].answered = true
			default:
				records := table.Compact(nil, nil)
				table.Reset(entity)
				read(records)
			}
			var got []modelled
			var earliest time.Duration
			for in := range table.Open() {
				got = append(got, modelled{Opening{in.g.Prefix, in.Rule(), in.Trigger(), in.Deadline()}, !in.Awaits()})
				if in.Awaits() && (earliest == 0 || in.Deadline() < earliest) {
					earliest = in.Deadline()
				}
			}
			anyAnswered := slices.ContainsFunc(want, func(x modelled) bool { return x.answered })
			if next, _ := table.Next(); !slices.Equal(got, want) || next != earliest || table.Count() != len(want) || table.AnyAnswer() != anyAnswered {
				t.Fatalf("seed %d, step %d: the next deadline is %v, not %v, with\n%v, want\n%v", seed, step, next, earliest, got, want)
			}
		}
	}
}
