package progress

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// view is what the cluster has stored at one moment.
type view struct {
	cursor   *Cursor
	promises string
}

// Readers with different mappings take turns and die, while others answer from views of any age.
func TestARecordIsReadUnderTheMappingThatAnsweredForIt(t *testing.T) {
	answered, readAsPromised := 0, 0
	for seed := range uint64(2000) {
		random, views := rand.New(rand.NewPCG(seed, 0)), []view{{}}
		latest := func() view { return views[len(views)-1] }
		var end, next int64
		var reader *Cursor
		var honoured *Promises
		told, read := map[int64]uint64{}, map[int64]uint64{}
		for range 200 {
			mapping := 1 + random.Uint64N(3)
			switch n := random.IntN(20); {
			case n < 4:
				end++
			case n == 4: // a spell begins
				reader = &Cursor{Mapping: mapping}
				if old := latest().cursor; old != nil {
					if reader.Offset, reader.Patchy = old.Offset, old.Patchy; old.Mapping != mapping {
						reader.Patchy = end
					}
				}
				end += random.Int64N(2)
				views = append(views, view{new(*reader), latest().promises})
				next, honoured = reader.Offset, ParsePromises(latest().promises, "log")
				honoured.Honour(0, reader)
			case n < 9 && reader != nil && next < end:
				if read[next] = reader.Mapping; honoured.MappingAt(0, next) != 0 {
					read[next] = honoured.MappingAt(0, next)
					if honoured.Texts[read[next]] != fmt.Sprint(read[next]) {
						t.Fatalf("seed %d: a mapping's text is lost: %s", seed, honoured)
					}
				}
				if want := told[next]; want != 0 && want != read[next] {
					t.Fatalf("seed %d: mapping %d has answered for record %d, and mapping %d reads it", seed, want, next, read[next])
				} else if want != 0 && want != reader.Mapping {
					readAsPromised++
				}
				next++
			case n == 9 && reader != nil:
				reader.Offset = next
				views = append(views, view{new(*reader), latest().promises})
			case end > 0:
				offset, seen := end-1-random.Int64N(min(end, 5)), views[max(len(views)-1-random.IntN(4), 0)]
				promises := ParsePromises(seen.promises, "log")
				switch promises.Standing(0, offset, seen.cursor, mapping) {
				case Bound:
					if stored := latest().cursor; stored != nil && offset < stored.Offset && read[offset] != mapping || told[offset] != 0 && told[offset] != mapping {
						t.Fatalf("seed %d: mapping %d answers for record %d, which %d has read and %d has answered for", seed, mapping, offset, read[offset], told[offset])
					}
					told[offset], answered = mapping, answered+1
				case Unbound:
					promises.Add(0, Range{offset, end, mapping}, fmt.Sprint(mapping))
					if seen.cursor != nil {
						promises.Prune(func(int32) int64 { return seen.cursor.Offset })
					}
					if seen.promises == latest().promises { // otherwise the cluster refuses the change
						views = append(views, view{latest().cursor, promises.String()})
					}
				case Foreign:
				}
			}
		}
	}
	if answered < 1000 || readAsPromised < 100 {
		t.Errorf("there were only %d answers, and %d records were read under an earlier mapping", answered, readAsPromised)
	}
}

// Entities wait for rules, come and go with the mapping, and get their acknowledgements late.
func TestEachEntityReadsEachRecordOnce(t *testing.T) {
	for seed := range uint64(1000) {
		random, waiting := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
		waits := func(entity string) bool { return waiting[entity] }
		var c Cursor
		var r Reader
		var open []chan struct{}
		entities, next := []string{"a", "b", "c"}, map[string]int64{}
		read := func(from, to int64) {
			for from < to {
				readers, end, done := r.At(from, waits), min(to, r.Above(from)), make(chan struct{})
				for _, entity := range readers {
					if next[entity] != from || waiting[entity] {
						t.Fatalf("seed %d: %s reads %d after %d", seed, entity, from, next[entity])
					}
					next[entity] = end
				}
				r.Sent(readers, end, func(string) <-chan struct{} { return done })
				from, open = end, append(open, done)
			}
		}
		catchUp := func() {
			if from, found := r.Behind(waits); found {
				read(from, min(from+1+random.Int64N(4), r.Next))
			}
		}
		acknowledge := func(i int) { close(open[i]); open = slices.Delete(open, i, i+1) }
		r.Begin(&c, entities)
		for range 200 {
			switch n := random.IntN(12); {
			case n < 3:
				read(r.Next, r.Next+1+random.Int64N(4))
			case n < 6:
				catchUp()
			case n < 10 && len(open) > 0:
				acknowledge(random.IntN(len(open)))
			case n == 10:
				entity := entities[random.IntN(len(entities))]
				waiting[entity] = !waiting[entity]
			case n == 11: // a restart repeats just what is not acknowledged
				r.Advance(&c)
				for _, entity := range entities {
					resumed := max(c.Offset, c.Ahead[entity])
					if resumed > next[entity] || len(open) == 0 && resumed < next[entity] {
						t.Fatalf("seed %d: %s resumes at %d after %d", seed, entity, resumed, next[entity])
					}
					next[entity] = resumed
				}
				r.Begin(&c, entities)
				open = nil
			}
		}
		for clear(waiting); r.Lags(waits) || len(open) > 0; {
			if catchUp(); len(open) > 0 {
				acknowledge(0)
			}
		}
		if r.Advance(&c); c.Offset != r.Next || !c.Passed(r.Next, entities) || len(c.Ahead) > 0 {
			t.Fatalf("seed %d: it ends at %+v, and not at %d", seed, c, r.Next)
		}
	}
}

func TestAStalledBatchHoldsTheOffsetButNotMemory(t *testing.T) {
	var c Cursor
	var r Reader
	r.Begin(&c, []string{"order"})
	stalled, done := make(chan struct{}), make(chan struct{})
	close(done)
	for end := range int64(1000) {
		r.Sent([]string{"order"}, end+1, func(string) <-chan struct{} { return map[bool]chan struct{}{true: stalled, false: done}[end == 1] })
	}
	if r.Advance(&c); c.Offset != 1 || len(r.trails["order"].marks) != 2 {
		t.Errorf("it stands at %d, with %d marks", c.Offset, len(r.trails["order"].marks))
	}
	close(stalled)
	if r.Advance(&c); c.Offset != 1000 {
		t.Errorf("it stands at %d", c.Offset)
	}
}

// Readers die before they store their cursors, offsets are moved back, and each reader may name or lack any entity.
func TestARecordHasOneIdentityForEachEntity(t *testing.T) {
	type given struct {
		entity string
		offset int64
	}
	renamed := 0
	for seed := range uint64(1000) {
		random, named := rand.New(rand.NewPCG(seed, 0)), map[given]string{}
		var c Cursor
		var start, next, end int64
		namings := map[string]string{"a": "", "b": ""} // as release 5a0151f3 read
		for range 200 {
			switch n := random.IntN(20); {
			case n < 6:
				end++
			case n == 6:
				c.Offset = next
			case n == 7:
				start = max(start, random.Int64N(c.Offset+1))
			case n == 8:
				c.Offset = start + random.Int64N(max(c.Offset-start, 0)+1)
			case n < 11:
				namings = map[string]string{"a": ""}
				for _, entity := range []string{"a", "b"} {
					if c.Current == nil || random.IntN(4) > 0 {
						namings[entity] = []string{"", "id", "seq"}[random.IntN(3)]
					}
				}
				c.Rename(namings, start, end)
				next = c.Offset
			case next < end:
				next = max(next, start)
				for entity, naming := range namings {
					if former, found := c.FormerAt(entity, next); found {
						naming, renamed = former, renamed+1
					}
					if first, sent := named[given{entity, next}]; sent && first != naming {
						t.Fatalf("seed %d: %s has named record %d by %q, and now by %q", seed, entity, next, first, naming)
					} else if next < end {
						named[given{entity, next}] = naming
					}
				}
				next = min(next+1, end)
			}
		}
	}
	if renamed < 1000 {
		t.Errorf("only %d records kept a former naming", renamed)
	}
}

func TestABreakBehindTheFrontConcernsItsEntitiesUntilItHeals(t *testing.T) {
	var c Cursor
	now := time.Unix(1e9, 0)
	inDoubt := func(entity string, offset int64) bool {
		return new(c.BreaksOf(entity)).InDoubt(offset, now, time.Minute)
	}
	if c.Break(5, now, "behind"); !inDoubt("behind", 9) || inDoubt("other", 9) {
		t.Errorf("after the break: %+v", c)
	}
	now = now.Add(time.Hour)
	if c.Heal(10, now, time.Minute); !inDoubt("behind", 9) || inDoubt("behind", 10) {
		t.Errorf("once its keys have ended: %+v", c)
	}
	if c.Break(3, now); !inDoubt("behind", 10) || !inDoubt("other", 10) || new(c.BreaksOf("behind")).IsWholeFrom(4) {
		t.Errorf("after a break for all: %+v", c)
	}
}
