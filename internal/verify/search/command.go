package search

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"rove.example/rove/internal/model/cluster"
)

// maxNodes is the largest cluster, and the highest node number.
const maxNodes = 9

// Command is one line of a script: a verb, the nodes that it is about (all, if none), and perhaps a number, as in "run 1 3 4 n=2".
// One that cannot be done, such as a write on a node that does not lead, does nothing.
type Command struct {
	Verb  string
	Nodes []cluster.NodeID
	N     int
}

// Parse undoes String.
func Parse(line string) (c Command, err error) {
	verb, rest, _ := strings.Cut(line, " ")
	c.Verb = verb
	for word := range strings.FieldsSeq(rest) {
		digits, isN := strings.CutPrefix(word, "n=")
		number, err := strconv.Atoi(digits)
		switch {
		case err != nil || number < 0 || !isN && (number == 0 || number > maxNodes):
			return c, fmt.Errorf("%q is neither a node nor n=NUMBER", word)
		case isN:
			c.N = number
		default:
			c.Nodes = append(c.Nodes, cluster.NodeID(number))
		}
	}
	return c, nil
}

func (c Command) String() string {
	text := c.Verb
	for _, id := range c.Nodes {
		text += fmt.Sprint(" ", id)
	}
	if c.N != 0 {
		text += fmt.Sprint(" n=", c.N)
	}
	return text
}

// Set has bit n for node n.
type Set uint16

// Has reports whether a node is in the set.
func (s Set) Has(id cluster.NodeID) bool { return s>>id&1 != 0 }

// All returns the set of so many nodes.
func All(nodes int) Set { return (1<<nodes - 1) << 1 }

// Among returns the nodes that the command is about, in a cluster of so many.
func (c Command) Among(nodes int) (set Set) {
	if len(c.Nodes) == 0 {
		return All(nodes)
	}
	for _, id := range c.Nodes {
		set |= 1 << id
	}
	return set
}

// Attempt turns a broken invariant, or a panic of the code under test, into an error.
func Attempt(f func()) (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%v", failure)
		}
	}()
	f()
	return nil
}

// Check ends a run unless an invariant holds.
func Check(holds bool, invariant, format string, args ...any) {
	if !holds {
		panic(invariant + ": " + fmt.Sprintf(format, args...))
	}
}

// Counterexample is a run that breaks an invariant.
type Counterexample struct {
	Commands []Command
	Broken   error
}

func (c *Counterexample) Error() string {
	lines := []string{c.Broken.Error()}
	for _, command := range c.Commands {
		lines = append(lines, "> "+command.String())
	}
	return strings.Join(lines, "\n")
}

// Shrink leaves out every command without which the same invariant still breaks.
func (c *Counterexample) Shrink(start func() World) {
	kind := func(err error) string { return strings.SplitN(err.Error(), ":", 2)[0] }
	for size := 0; size != len(c.Commands); {
		size = len(c.Commands)
		for _, span := range []int{16, 4, 2, 1} {
			for i := len(c.Commands) - span; i > 0; i = min(i-1, len(c.Commands)-span) {
				fewer := slices.Delete(slices.Clone(c.Commands), i, i+span)
				if err := start().Run(fewer...); err != nil && kind(err) == kind(c.Broken) {
					c.Commands, c.Broken = fewer, err
				}
			}
		}
	}
}
