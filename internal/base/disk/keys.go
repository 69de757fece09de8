package disk

// Keys is some of a table's keys, which are read in the background. They are as at the call of FetchKeys,
// but a key that has changed since may be there or not. The other fields count once it is Done.
type Keys struct {
	Done  bool
	Found []string // in order
	Next  string   // where the rest begins, or "" if there is none
}
