package rules

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/interpreter"
)

// input is an attribute that a condition reads.
type input struct {
	name       string // "attrs", or a name bound with "as"
	path       Path
	projection *Projection // if set, the condition sees only its result
	// total, if set, stands in place of all the above.
	total *Total
	// equated says that the condition only asks whether it equals the input at partner.
	equated bool
	partner int
}

// Condition is a compiled CEL expression. Its arguments are the attributes that it reads.
type Condition struct {
	inputs         []input
	program        cel.Program
	hasProjections bool
	work           int64 // of its shortcut and those of its projections
	// shortcut, if set, gives the program's result for plain values without running it.
	shortcut *shortcut
	source   string // see scope.spelled
}

func inputIndex(variable string) (int, bool) {
	digits, ok := strings.CutPrefix(variable, inputPrefix)
	if !ok {
		return 0, false
	}
	i, err := strconv.Atoi(digits)
	return i, err == nil
}

// The work of one evaluation, in units of a few nanoseconds.
const (
	operatorWork  = 4
	programWork   = 150
	iterationWork = 100 // of a loop
	// bytesPerWork is how much text a shortcut compares in one unit.
	bytesPerWork = 32
	// longNumberWork is that of reading or adding a number with hundreds of digits.
	longNumberWork = 4000
	// SupervisedWork is what is done between two questions to a supervisor.
	SupervisedWork = 50_000
)

// Evaluator evaluates conditions. It holds scratch memory, so it serves one goroutine.
// The zero value is ready to use.
type Evaluator struct {
	// Args holds the arguments for Test.
	Args []*Value
	// Work grows with every evaluation by a deterministic estimate of its cost.
	Work int64
	// Read grows with the text that evaluations go through, and by the work of projections that need CEL.
	// Neither cost is in Work.
	Read int64
	// Stopped, if set, is asked while CEL runs. Once it says yes, results mean nothing.
	Stopped func() bool
	// Rounded says that abridged values may come from a release that rounded numbers.
	Rounded bool

	dated             bool // some argument of the running program holds a date
	values, projected []Value
	seen              []*Value
	parsed            map[*byte]*Value // by the start of their text
	outer, inner      activation       // for a condition, and for a projection
}

// Guard evaluates g on an event's attributes, leaving out the parts that read other events. A nil guard is true.
func (ev *Evaluator) Guard(g *Guard, attrs []byte) Truth {
	defer ev.EndEvent()
	return ev.NextGuard(g, attrs)
}

// NextGuard is Guard for one of several on the same attributes. What it reads of those serves the others, until EndEvent.
func (ev *Evaluator) NextGuard(g *Guard, attrs []byte) Truth {
	if g == nil {
		return True
	}
	return ev.testOn(g.conditions, func(string) []byte { return attrs })
}

// EndEvent is due before the attributes that NextGuard has read can change.
func (ev *Evaluator) EndEvent() { ev.parsed = nil }

// Ties evaluates those other parts, given the attributes of the event and of each bound name.
func (ev *Evaluator) Ties(g *Guard, attrs []byte, bound map[string][]byte) Truth {
	defer ev.EndEvent()
	return ev.testOn(g.tied(), func(name string) []byte {
		if name == ownName {
			return attrs
		}
		return bound[name]
	})
}

func (ev *Evaluator) testOn(conditions []*Condition, attrsOf func(name string) []byte) Truth {
	result := True
	for _, c := range conditions {
		ev.values, ev.Args = slices.Grow(ev.values[:0], len(c.inputs))[:len(c.inputs)], ev.Args[:0]
		for i, in := range c.inputs {
			ev.Args = append(ev.Args, ev.parseOnce(ev.Extract(in.path, attrsOf(in.name)), &ev.values[i]))
		}
		result = min(result, ev.Test(c))
		if result == False {
			break
		}
	}
	clear(ev.values)
	return result
}

// Extract is Path.Extract under supervision. The result is nil if the evaluator is stopped.
func (ev *Evaluator) Extract(p Path, attrs []byte) []byte {
	ev.Read += int64(len(attrs) * len(p.Keys))
	if ev.stopped() {
		return nil
	}
	return p.Extract(attrs)
}

// parseOnce reads a part of the event's attributes. A short one is put in scratch.
func (ev *Evaluator) parseOnce(raw []byte, scratch *Value) *Value {
	if len(raw) < indexedList {
		*scratch = ev.Parse(raw)
		return scratch
	}
	v := ev.parsed[&raw[0]]
	if v == nil {
		if ev.parsed == nil {
			ev.parsed = map[*byte]*Value{}
		}
		v = new(ev.Parse(raw))
		ev.parsed[&raw[0]] = v
	}
	return v
}

// evaluate returns the value of c, which has no projections, on ev.Args.
func (ev *Evaluator) evaluate(c *Condition) Value {
	if c.shortcut != nil {
		if v := c.shortcut.leaf(ev.Args); v != nil {
			ev.Work += operatorWork
			return *v
		}
	}
	ev.outer.args = ev.Args
	result, work := ev.run(c, &ev.outer)
	ev.Work += work
	return ev.outer.valueOf(result)
}

// operands returns ev.Args as c sees them, through its projections. A nil argument stays nil.
func (ev *Evaluator) operands(c *Condition) []*Value {
	if !c.hasProjections {
		return ev.Args
	}
	ev.projected, ev.seen = slices.Grow(ev.projected[:0], len(c.inputs))[:len(c.inputs)], append(ev.seen[:0], ev.Args...)
	for i, arg := range ev.Args {
		if projection := c.inputs[i].projection; arg != nil && projection != nil {
			ev.seen[i] = ev.Through(projection, arg, &ev.projected[i])
		}
	}
	return ev.seen
}

// Test evaluates c on ev.Args.
func (ev *Evaluator) Test(c *Condition) Truth {
	if ev.Rounded {
		return ev.testRounded(c, ev.operands(c))
	}
	return ev.test(c, ev.operands(c))
}

func (ev *Evaluator) test(c *Condition, args []*Value) Truth {
	ev.Work += c.work
	if c.shortcut != nil {
		for _, arg := range args {
			ev.Read += int64(len(arg.text) / bytesPerWork)
		}
		if truth, ok := c.shortcut.test(args); ok {
			return truth
		}
	}
	ev.outer.args = args
	result, work := ev.run(c, &ev.outer)
	ev.Work += work
	if b, ok := result.(types.Bool); ok {
		return truthOf(bool(b))
	}
	return Unknown
}

// run gives c to CEL's interpreter. The result is nil after an error.
func (ev *Evaluator) run(c *Condition, a *activation) (result ref.Val, work int64) {
	a.evaluator, a.iterations, a.items, a.held = ev, 0, 0, 0
	ev.dated = slices.ContainsFunc(a.args, (*Value).holdsDate)
	result, _, err := c.program.Eval(a)
	for _, arg := range a.args {
		if arg != nil {
			arg.unbox()
		}
	}
	// The iterations were in Read only to bring the next question to Stopped nearer.
	work, ev.Read = programWork+iterationWork*a.iterations, ev.Read-iterationWork*a.iterations
	if err != nil {
		return nil, work
	}
	return result, work
}

// activation shows arguments to CEL.
type activation struct {
	evaluator         *Evaluator
	args              []*Value
	iterations, items int64 // of this evaluation's loops
	held              int64 // see maxHeldBytes
}

func (a *activation) Parent() interpreter.Activation { return nil }

func (ev *Evaluator) stopped() bool { return ev.Stopped != nil && ev.Stopped() }

var errStopped = errors.New("stopped")

// announce asks for leave to do a piece of work that can't be stopped once it has begun.
// Stopped gets as many questions as if the work were supervised, so it can refuse what is too long.
func (ev *Evaluator) announce(work int) bool {
	for ; work > 0; work -= SupervisedWork {
		ev.Read += int64(min(work, SupervisedWork))
		if ev.stopped() {
			return false
		}
	}
	return true
}

// ResolveName is called at each use of an argument, whose size stands for the work that CEL does on it.
func (a *activation) ResolveName(name string) (any, bool) {
	switch name {
	case iterationVariable:
		return a.iteration(), true
	case itemVariable:
		return a.item(), true
	case accountVariable:
		return account{activation: a, before: a.held}, true
	}
	i, ok := inputIndex(name)
	if !ok {
		return nil, false
	}
	ev, arg := a.evaluator, a.args[i]
	ev.Read += int64(len(arg.text))
	if ev.stopped() {
		return types.WrapErr(errStopped), true
	}
	return arg.boxed(), true
}
