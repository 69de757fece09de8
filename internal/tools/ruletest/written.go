package ruletest

import (
	"slices"

	"github.com/goccy/go-yaml/ast"
)

// keepSpelling mends a file where the YAML library would read it otherwise than a rules file is read.
func keepSpelling(file ast.Node) ast.Node {
	for _, n := range ast.Filter(ast.MappingType, file) {
		mergeFirst(n.(*ast.MappingNode))
	}
	return speller{}.spell(file, false)
}

// mergeFirst puts what a mapping merges in before its own fields, and the earliest of that last. The library lets the last field of a name count.
func mergeFirst(m *ast.MappingNode) {
	var merges, own []*ast.MappingValueNode
	for _, entry := range m.Values {
		switch list, isList := entry.Value.(*ast.SequenceNode); {
		case !entry.Key.IsMergeKey():
			own = append(own, entry)
		case isList:
			for _, source := range list.Values {
				merges = append(merges, ast.MappingValue(entry.Start, entry.Key, source))
			}
		default:
			merges = append(merges, entry)
		}
	}
	slices.Reverse(merges)
	m.Values = slices.Concat(merges, own)
}

// speller makes text of the names that look like numbers or booleans, since the library would make 272 of 0420. It has those that are anchored.
type speller map[string]ast.Node

// spell leaves a node as it is if its values have types.
func (s speller) spell(node ast.Node, typed bool) ast.Node {
	switch n := node.(type) {
	case *ast.MappingNode:
		for _, entry := range n.Values {
			entry.Key = s.spell(entry.Key, typed).(ast.MapKeyNode)
			entry.Value = s.spell(entry.Value, typed || slices.Contains([]string{"attrs", "lost", "dropped", unordered}, entry.Key.GetToken().Value))
		}
	case *ast.SequenceNode:
		for i, item := range n.Values {
			n.Values[i] = s.spell(item, typed)
		}
	case *ast.TagNode:
		n.Value = s.spell(n.Value, typed && n.Start.Value != "!!str")
	case *ast.AnchorNode:
		s[n.Name.GetToken().Value] = n.Value
		n.Value = s.spell(n.Value, typed)
	case *ast.AliasNode:
		if anchored := s[n.Value.GetToken().Value]; isRespelled(anchored) {
			return s.spell(anchored, typed)
		}
	}
	if isRespelled(node) && !typed {
		return ast.String(node.GetToken())
	}
	return node
}

func isRespelled(node ast.Node) bool {
	if node == nil || node.Type() == ast.BoolType && slices.Contains([]string{"true", "false"}, node.GetToken().Value) {
		return false
	}
	return slices.Contains([]ast.NodeType{ast.IntegerType, ast.FloatType, ast.BoolType, ast.InfinityType, ast.NanType}, node.Type())
}
