package shard

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// declaredKeys adds a package's string constants that are named like keys of the catalog. It reads the source, so that it misses no new one.
func declaredKeys(t *testing.T, dir string, keys map[string]string) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(dir, "*.go"))
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			spec, isValue := node.(*ast.ValueSpec)
			for i := 0; isValue && i < len(spec.Values); i++ {
				name := spec.Names[i].Name
				if text, is := spec.Values[i].(*ast.BasicLit); is && text.Kind == token.STRING && (strings.HasSuffix(name, "Key") || strings.HasSuffix(name, "Prefix")) {
					keys[name], _ = strconv.Unquote(text.Value)
				}
			}
		}
	}
}

func TestNoKeyOfTheCatalogBeginsWithAnother(t *testing.T) {
	keys := map[string]string{}
	for _, dir := range []string{".", "../replica", "../catalog", "../expiry"} {
		declaredKeys(t, dir, keys)
	}
	if keys["reignKey"] != reignKey || keys["seenRevisionKey"] != seenRevisionKey || keys["keptPrefix"] == "" || keys["totalsKey"] == "" || keys["sweptKey"] == "" {
		t.Fatalf("some keys are missing from %q", keys)
	}
	for name, key := range keys {
		for other, start := range keys {
			if name != other && strings.HasPrefix(key, start) {
				t.Errorf("%s begins with %s, which is %q", name, other, start)
			}
		}
	}
}
