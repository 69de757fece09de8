// Package compat holds what released versions wrote, and tests that this version still reads it.
//
// Each directory under testdata is one version's fixture: the data directories of
// three nodes, and a list of what they held. A fixture is never changed. To add one:
//
//	go test ./internal/verify/compat -run TestWriteFixture -fixture RELEASE
package compat
