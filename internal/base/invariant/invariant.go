// Package invariant stops a node whose own state has become impossible. The cluster outlives a node that stops, but
// not one that goes on and stores or answers something wrong.
//
// It is only for mistakes of this program. What a client, a late or repeated message, an old disk or a restore can
// cause is no broken invariant, and must be refused or repaired.
package invariant

// Check panics unless an invariant holds. The statement says what is always true. It should be a constant, so
// that a check costs no more than its condition.
func Check(holds bool, statement string) {
	if !holds {
		panic("broken invariant: " + statement)
	}
}
