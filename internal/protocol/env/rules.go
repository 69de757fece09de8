package env

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
)

const (
	// keepCompiled is how long an old version of the rules stays compiled, at least, after its last use.
	keepCompiled = 10 * time.Minute
	// keepRecent is how long a lane uses a version before it notes that use again.
	keepRecent = time.Minute
	// maxOldCompiles is how many old versions compile at once. A node that has just started may need dozens, which would crowd out its loop.
	maxOldCompiles = 2
	// maxWarm is up to how many versions are compiled that no event has needed.
	maxWarm = 256
)

// compileJob is the work of compiling one version, and what follows it on the loop.
type compileJob struct{ work, done func() }

// oldCompiles has the jobs for old versions take turns.
type oldCompiles struct {
	running int
	waiting []compileJob
}

// compiledRules is one version of the rules. set is nil until it is compiled, and if it does not compile.
type compiledRules struct {
	set       *rules.Set
	usedAt    time.Duration
	compiling bool
	// asOf is the newest version when set got its withdrawals and connectors. Each change of those makes a version.
	asOf uint64
}

// NewestRules is the version of the rules under which monitors are born.
func (e *Env) NewestRules() uint64 { return uint64(len(e.View.Rules)) }

// Rules returns one version or edition of the rules, or nil if this node does not have it yet, or any more.
// A large file compiles for longer than a node may be silent, so that goes on aside, and the caller must ask again.
func (e *Env) Rules(version uint64) *rules.Set {
	if c := e.recent[version]; c.set != nil && c.asOf == e.NewestRules() && e.Now-c.usedAt < keepRecent {
		return c.set
	}
	node := e.lockShared()
	defer node.shared.Unlock()
	c := node.compiled[version]
	if c == nil {
		if version == 0 || rulebook.Latest(version) > e.NewestRules() || e.View.RulesFreed(version) {
			return nil
		}
		c = node.compile(version, e.Now)
	}
	c.usedAt = e.Now
	if c.set != nil && c.asOf != e.NewestRules() {
		c.set, c.asOf = RulesInForce(c.set, e.View, version), e.NewestRules()
	}
	e.noteRecent(version, c)
	return c.set
}

// WarmRules keeps a version compiled that an event may need, if there is room and few others wait for their turn.
func (e *Env) WarmRules(version uint64) {
	if c, ok := e.recent[version]; ok && e.Now-c.usedAt < keepRecent {
		return
	}
	node := e.lockShared()
	c, idle := node.compiled[version], len(node.compiled) < maxWarm && len(node.oldCompiles.waiting) < maxOldCompiles
	if c != nil && len(node.compiled) <= maxWarm {
		c.usedAt = e.Now
	}
	node.shared.Unlock()
	if c == nil && idle {
		e.Rules(version)
	}
}

func (e *Env) noteRecent(version uint64, c *compiledRules) {
	if e.recent == nil {
		e.recent = map[uint64]compiledRules{}
	}
	maps.DeleteFunc(e.recent, func(_ uint64, old compiledRules) bool { return e.Now-old.usedAt >= keepRecent })
	e.recent[version] = *c
}

// Entity is Rules, for one entity. Most calls in a row want the same.
func (e *Env) Entity(version uint64, name string) *rules.Entity {
	last := &e.lastEntity
	if last.Entity == nil || last.version != version || last.Name != name || last.at != e.Now || last.asOf != e.NewestRules() {
		last.Entity, last.version, last.at, last.asOf = e.Rules(version).Entity(name), version, e.Now, e.NewestRules()
	}
	return last.Entity
}

type lastEntity struct {
	*rules.Entity
	version uint64
	at      time.Duration
	asOf    uint64
}

// RulesDigest tells a version from any other text that has had its number. It is 0 if the view lacks the version.
func (e *Env) RulesDigest(version uint64) uint32 {
	if version = rulebook.Latest(version); version == 0 || version > e.NewestRules() {
		return 0
	}
	if lack := int(version) - len(e.digests); lack > 0 {
		e.digests = append(e.digests, make([]uint32, lack)...)
	}
	if e.digests[version-1] == 0 {
		e.digests[version-1] = max(1, uint32(xxhash.Sum64String(e.View.Rules[version-1])))
	}
	return e.digests[version-1]
}

// RulesInForce returns a version of the rules as a view has it. A rule stays withdrawn until its own set is put again.
func RulesInForce(set *rules.Set, view *cluster.View, version uint64) *rules.Set {
	set = set.WithConnectors(view.Connectors)
	withdrawn := map[[2]string]bool{}
	for _, w := range view.Withdrawals {
		if rule := set.Entity(w.Entity).Rule(w.Rule); rule != nil && cmp.Or(set.PutAs(rule.Set), version) <= w.Through {
			withdrawn[[2]string{w.Entity, w.Rule}] = true
		}
	}
	if len(withdrawn) == 0 {
		return set
	}
	return set.Withdraw(func(entity, rule string) bool { return withdrawn[[2]string{entity, rule}] })
}

// Compiling reports whether Rules has been asked for a version, and will soon have it.
func (e *Env) Compiling(version uint64) bool {
	node := e.lockShared()
	defer node.shared.Unlock()
	c := node.compiled[version]
	return c != nil && c.compiling
}

// compile adds a version to the compiled ones, and forgets those that have fallen out of use.
func (e *Env) compile(version uint64, now time.Duration) *compiledRules {
	if e.compiled == nil {
		e.compiled = map[uint64]*compiledRules{}
	}
	maps.DeleteFunc(e.compiled, func(v uint64, old *compiledRules) bool {
		return v != e.NewestRules() && now-old.usedAt > keepCompiled
	})
	c := &compiledRules{compiling: true}
	e.compiled[version] = c

	e.compileAside(e.View, version, func(set *rules.Set, err error) {
		c.set, c.compiling = set, false
		if err != nil {
			e.Log.Error("stored rules do not compile", "version", version, "error", err)
		} else if len(set.Lapses) > 0 {
			e.Log.Warn("stored rules are not read as they were written: put a corrected file", "version", version, "error", set.Lapses)
		}
	})
	return c
}

// compileInTurn compiles a version and all older ones that are not freed.
func (e *Env) compileInTurn(view *cluster.View, version uint64) {
	for view.RulesFreed(version) {
		version--
	}
	if version == 0 {
		return
	}
	e.compileAside(view, version, func(*rules.Set, error) { e.compileInTurn(view, version-1) })
}

func (e *Env) compileAside(view *cluster.View, version uint64, compiled func(*rules.Set, error)) {
	parse := e.Compile
	var set *rules.Set
	var err error
	work := func() {
		var text []byte
		if text, err = view.RulesText(version); err == nil {
			set, err = parse(text)
		}
	}
	done := func() { e.learnAnswerTypes(set); compiled(set, err) }
	switch {
	case e.Aside == nil:
		work()
		done()
	case version == e.NewestRules(): // every new key waits for it
		e.Aside(work, done)
	default:
		e.oldCompiles.waiting = append(e.oldCompiles.waiting, compileJob{work, done})
		e.startOldCompile()
	}
}

func (e *Env) startOldCompile() {
	q := &e.oldCompiles
	if len(q.waiting) == 0 || q.running == maxOldCompiles {
		return
	}
	job := q.waiting[0]
	q.running, q.waiting = q.running+1, slices.Delete(q.waiting, 0, 1)
	e.Aside(job.work, func() {
		job.done()
		q.running--
		e.startOldCompile()
	})
}
