package rules

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"testing"
)

// recurring are rules in which the same texts stand in different places, and with different names in scope.
var recurring = []string{
	"when: t as t; require: a as a; where: size(a.s) + 1 > size(t.s) && a.n == t.n",
	"when: t as a; forbid: b as t; where: size(a.s) + 1 > size(t.s) && a.n == t.n",
	"when: t as t; require: a; where: t.n * 2 > 1",
	"when: t as t; assert: t.n * 2 > 1",
	"when: t as t; require: a -> not b[t.n * 2 > 1]",
	"when: t as t; assert: count('a', attrs.k == t.k) + sum('b', attrs.n) < t.n && max('*', attrs.n) < 9",
	"when: u as t; assert: count('a', attrs.k == t.k) + sum('b', attrs.n) < t.n && max('*', attrs.n) < 9; where: t.n * 2 > 1",
	"when: t[attrs.s.matches('^a+$')]; expect: a[attrs.s.matches('^a+$')]; within: 1s",
	"never: a[attrs.n < 1e-1200] -> *",
	"never: not\tfreed",
}

// versionOf returns a file of up to three entities. Some files have a mistake.
func versionOf(random *rand.Rand) []byte {
	var documents []string
	for i := range random.IntN(4) {
		text := ruleFile(1+random.IntN(3), func(int) string { return recurring[random.IntN(len(recurring))] })
		if random.IntN(20) == 0 {
			text += "  - {name: unbound, when: t, require: a, where: t.n * 2 > 1}\n"
		}
		documents = append(documents, strings.Replace(text, "entity: e", fmt.Sprint("entity: e", i+random.IntN(10)/9), 1))
	}
	random.Shuffle(len(documents), func(i, j int) { documents[i], documents[j] = documents[j], documents[i] })
	return []byte(strings.Join(documents, "---\n"))
}

// difference returns the path to where two compiled values differ, or "".
func difference(a, b reflect.Value, seen map[[2]uintptr]bool) string {
	if a.IsValid() != b.IsValid() || a.IsValid() && a.Type() != b.Type() {
		return "!"
	}
	switch a.Kind() {
	case reflect.Pointer:
		pair := [2]uintptr{a.Pointer(), b.Pointer()}
		if pair[0] == pair[1] || seen[pair] {
			return ""
		}
		seen[pair] = true
		return difference(a.Elem(), b.Elem(), seen)
	case reflect.Interface:
		return difference(a.Elem(), b.Elem(), seen)
	case reflect.Struct:
		for i := range a.NumField() {
			name := a.Type().Field(i).Name
			if name == "origin" || name == "Line" && a.Type() == reflect.TypeFor[Rule]() {
				continue
			}
			if d := difference(a.Field(i), b.Field(i), seen); d != "" {
				return "." + name + d
			}
		}
	case reflect.Slice, reflect.Map:
		if a.Len() != b.Len() {
			return ".len"
		}
		for key, item := range a.Seq2() {
			other := b.MapIndex
			if a.Kind() == reflect.Slice {
				other = func(i reflect.Value) reflect.Value { return b.Index(int(i.Int())) }
			}
			if d := difference(item, other(key), seen); d != "" {
				return fmt.Sprintf("[%v]%s", key, d)
			}
		}
	case reflect.Func:
		if a.Pointer() != b.Pointer() {
			return "!"
		}
	default:
		if !a.Equal(b) {
			return "!"
		}
	}
	return ""
}

func TestALoaderCompilesEachVersionAsIfAlone(t *testing.T) {
	var l Loader
	var group sync.WaitGroup
	for seed := range uint64(3) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			var got, want []*Set
			for range 100 {
				text := versionOf(random)
				shared, err := l.Load(text)
				alone, wantErr := Load(text)
				if fmt.Sprint(err) != fmt.Sprint(wantErr) {
					t.Errorf("got %v, want %v, for\n%s", err, wantErr, text)
				} else if err == nil {
					got, want = append(got, shared), append(want, alone)
				}
			}
			// Only now, so that it shows if one version has changed another.
			if d := difference(reflect.ValueOf(got), reflect.ValueOf(want), map[[2]uintptr]bool{}); d != "" || len(got) < 40 {
				t.Errorf("seed %d: %d versions differ at %q", seed, len(got), d)
			}
		})
	}
	group.Wait()
}

// numbered returns entities of 50 rules. Only the first rule of the first depends on the version.
func numbered(entities, version int) []byte {
	var documents []string
	for e := range entities {
		text := ruleFile(50, func(r int) string {
			n := 100*e + r
			if n == 0 {
				n = -version
			}
			return fmt.Sprintf("when: t[attrs.n > %d] as t; require: a[attrs.k == %d] as a; where: a.n + %d < t.n", n, n, n)
		})
		documents = append(documents, strings.Replace(text, "entity: e", fmt.Sprint("entity: e", e), 1))
	}
	return []byte(strings.Join(documents, "---\n"))
}

// shareOfWork is what a version costs once another is loaded, as a share of what it costs alone.
// Allocations stand for time, which would depend on the machine.
func shareOfWork(t *testing.T, entities int) float64 {
	t.Helper()
	var l Loader
	first, err := l.Load(numbered(entities, 0))
	if err != nil {
		t.Fatal(err)
	}
	defer runtime.KeepAlive(first)
	version := 0
	cost := func(load func([]byte) (*Set, error)) float64 {
		return testing.AllocsPerRun(1, func() {
			version++
			runtime.GC()
			if _, err := load(numbered(entities, version)); err != nil {
				t.Error(err)
			}
		})
	}
	return cost(l.Load) / cost(Load)
}

func TestAVersionCostsLittleBesideASimilarOne(t *testing.T) {
	for entities, most := range map[int]float64{20: 0.05, 1: 0.4} {
		if share := shareOfWork(t, entities); share > most {
			t.Errorf("with %d entities, a change of one rule costs %.2f of a whole compile", entities, share)
		}
	}
}

func TestALoaderKeepsOnlyWhatASetNeeds(t *testing.T) {
	var l Loader
	var last *Set
	for version := range 20 {
		set, err := l.Load(numbered(2, version))
		if err != nil {
			t.Fatal(err)
		}
		last = set.Withdraw(func(_, rule string) bool { return rule == "r1" })
	}
	runtime.GC()
	if _, err := l.Load(numbered(2, 19)); err != nil {
		t.Fatal(err)
	}
	if documents, expressions := len(l.documents.values), len(l.expressions.values); documents != 2 || expressions != 300 {
		t.Errorf("it knows %d documents and %d expressions, want 2 and 300", documents, expressions)
	}
	runtime.KeepAlive(last)
}
