package rules

import "github.com/goccy/go-yaml/ast"

// mergedBy returns the fields of each mapping that a merge key names.
func (r *reader) mergedBy(key field) (all [][]field) {
	sources := []ast.Node{key.value}
	if list, ok := key.value.(*ast.SequenceNode); ok {
		sources = list.Values
	}
	if r.merged == nil {
		r.merged = map[ast.Node][]field{}
	}
	for _, source := range sources {
		source = r.resolve(source)
		if _, seen := r.merged[source]; !seen {
			r.merged[source] = nil
			if fields, ok := r.entries(source); ok {
				r.merged[source] = append([]field{}, fields...)
			}
		}
		const bytesPerField = 128
		if fields := r.merged[source]; fields == nil {
			r.report(key.at, `"<<" can merge only other mappings`, `write "<<: *NAME" below a mapping with "&NAME", in the same document`)
		} else if r.allow(key.at, len(fields)*bytesPerField, "each merge counts as all of its fields") {
			all = append(all, fields)
		}
	}
	return all
}

// inherit appends the fields whose names are new. So a mapping's own count first, and then those of the earliest that it merges.
func inherit(fields []field, inherited [][]field) []field {
	taken, counted := map[string]bool{}, 0
	for _, more := range inherited {
		for ; counted < len(fields); counted++ {
			taken[fields[counted].name] = true
		}
		for _, f := range more {
			if !taken[f.name] {
				fields = append(fields, f)
			}
		}
	}
	return fields
}
