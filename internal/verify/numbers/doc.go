// Package numbers tests that no number which a release has stored or sent has taken another meaning.
//
// Each file under testdata lists one release's numbers: those of the fields with a proto tag, and the
// constants that are counted with iota, have a type of their own, or name a record, a tag or a kind. A file is never changed. To add one:
//
//	go test ./internal/verify/numbers -run TestWriteRelease -release NAME -source DIRECTORY
package numbers
