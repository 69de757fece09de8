package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
)

// A key's life is so many steps, with one event that no rule names before each.
const steps = 8

// shape is the size of a generated input.
type shape struct {
	seed                           uint64
	entities, rules, events, alive int
}

// ruleForms take an earlier step, a later one and a number of their own.
var ruleForms = []string{
	`when: step%[2]d, require: opened -> step%[1]d, labels: {n: "%[3]d"}`,
	`when: step%[2]d as z, require: step%[1]d as a, where: "z.cents + %[3]d >= a.cents"`,
	`when: step%[1]d as a, expect: step%[2]d as z, where: "z.cents > -%[3]d", within: 1h`,
	`when: step%[2]d, forbid: flagged%[1]d, labels: {n: "%[3]d"}`,
	`when: step%[2]d as z, assert: "sum('step%[1]d', attrs.cents) <= z.cents + %[3]d"`,
}

func (s shape) rulesFile() []byte {
	var b bytes.Buffer
	random := rand.New(rand.NewPCG(s.seed, 0))
	for entity := range s.entities {
		fmt.Fprintf(&b, "---\nentity: thing%d\nends: [closed]\nrules:\n", entity)
		for rule := range s.rules {
			earlier := random.IntN(steps - 1)
			form := fmt.Sprintf(ruleForms[rule%len(ruleForms)], earlier, earlier+1+random.IntN(steps-1-earlier), entity*s.rules+rule+1)
			fmt.Fprintf(&b, "  - {name: r%d, %s}\n", rule, form)
		}
	}
	return b.Bytes()
}

type key struct{ entity, number, events int }

// eventsFile has whole lives of keys, interleaved. A few entities have most of them, and one event in 100 costs too much.
func (s shape) eventsFile() (lines []byte, ended []key) {
	types := []string{"opened"}
	for step := range steps {
		types = append(types, fmt.Sprint("scanned", step), fmt.Sprint("step", step))
	}
	types = append(types, "closed")
	random := rand.New(rand.NewPCG(s.seed, 1))
	entities := rand.NewZipf(random, 1.1, 4, uint64(s.entities-1))
	var live []key
	for born, keys := 0, max(1, s.events/len(types)); len(ended) < keys; {
		for ; len(live) < s.alive && born < keys; born++ {
			live = append(live, key{entity: int(entities.Uint64()), number: born})
		}
		k := &live[random.IntN(len(live))]
		cents := 500
		if random.IntN(100) == 0 {
			cents = 1_000_000
		}
		lines = fmt.Appendf(lines, `{"entity":"thing%d","key":"K%d","type":%q,"source":"service-%d","seq":%d,"attrs":{"cents":%d}}`+"\n",
			k.entity, k.number, types[k.events], k.number%50, k.events+1, cents)
		if k.events++; k.events == len(types) {
			ended = append(ended, *k)
			*k, live = live[len(live)-1], live[:len(live)-1]
		}
	}
	return lines, ended
}
