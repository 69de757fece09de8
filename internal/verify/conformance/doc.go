// Package conformance holds tests that run folders of cases through `rove check`
// and through a cluster of real nodes.
//
// A case is a folder with rules.yaml, events.jsonl and expected.jsonl. The cases
// in testdata always run; ROVE_CONFORMANCE names a folder of more. Verdicts are
// compared in any order, by rule, key, trigger and outcome, and by reason where
// they are inconclusive.
package conformance
