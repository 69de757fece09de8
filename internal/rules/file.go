package rules

// Parse compiles a rules file. Its error is of type Errors.
func Parse(_ []byte) (*Set, error) {
	return nil, Errors{{Line: 1, Column: 1, Message: "not implemented"}}
}
