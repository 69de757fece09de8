// Package compat holds what released versions wrote, and tests that this version still reads it.
//
// Each directory under testdata is one version's fixture: the data directories of
// three nodes, and a list of what they held. A fixture is never changed. To add one:
//
//	go test ./internal/verify/compat -run TestWriteFixture -fixture RELEASE
//
// bb9736ec-in-5a0151f3 is the first of those after the second has run on it, and has moved its unsplit drop filter to the shards.
package compat
