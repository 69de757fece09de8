package numbers

import (
	"flag"
	"fmt"
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	release = flag.String("release", "", "write the numbers of this release under testdata")
	source  = flag.String("source", "", "the directory with that release's source")
)

// number is a field of a struct, or a constant of a package.
type number struct{ kind, owner, name, value string }

func (n number) String() string { return strings.Join([]string{n.kind, n.owner, n.name, n.value}, " ") }

func TestWriteRelease(t *testing.T) {
	if *release == "" {
		t.Skip("only with -release")
	}
	var lines []string
	for _, n := range numbersIn(t, *source) {
		lines = append(lines, fmt.Sprintln(n))
	}
	slices.Sort(lines)
	if err := os.WriteFile(filepath.Join("testdata", *release+".txt"), []byte(strings.Join(slices.Compact(lines), "")), 0o644); err != nil {
		t.Fatal(err)
	}
}

// unstored names the directories whose numbers never leave a process.
var unstored = []string{"verify", "tools", "cli", "sys", "testdata", "host", "check", "explain", "httpapi", "ingest", "query"}

func numbersIn(t *testing.T, root string) (all []number) {
	files, packages := token.NewFileSet(), map[string][]*ast.File{}
	err := filepath.WalkDir(filepath.Join(root, "internal"), func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case slices.Contains(unstored, entry.Name()):
			return fs.SkipDir
		case filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go"):
			return nil
		}
		file, err := parser.ParseFile(files, path, nil, 0)
		packages[filepath.Dir(path)] = append(packages[filepath.Dir(path)], file)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for dir, sources := range packages {
		config := types.Config{IgnoreFuncBodies: true, Error: func(error) {}}
		checked, _ := config.Check(dir, files, sources, nil) // imports are not followed, and no number needs them
		all = slices.Concat(all, fieldsOf(checked), constantsOf(checked, sources))
	}
	return all
}

func fieldsOf(p *types.Package) (fields []number) {
	for _, name := range p.Scope().Names() {
		object := p.Scope().Lookup(name)
		s, isStruct := object.Type().Underlying().(*types.Struct)
		if _, isType := object.(*types.TypeName); !isType || !isStruct {
			continue
		}
		for i := range s.NumFields() {
			if tag := reflect.StructTag(s.Tag(i)).Get("proto"); tag != "" && tag != "-" {
				fields = append(fields, number{"field", p.Name() + "." + name, s.Field(i).Name(), tag})
			}
		}
	}
	return fields
}

func constantsOf(p *types.Package, sources []*ast.File) (constants []number) {
	for _, file := range sources {
		for _, declaration := range file.Decls {
			if block, is := declaration.(*ast.GenDecl); is && block.Tok == token.CONST {
				constants = append(constants, enumerated(p, block)...)
			}
		}
	}
	return constants
}

var tagName = regexp.MustCompile(`^(record|tag|[kK]ind)[A-Z]`)

func enumerated(p *types.Package, block *ast.GenDecl) (constants []number) {
	counts := slices.ContainsFunc(slices.Collect(ast.Preorder(block)), func(n ast.Node) bool {
		name, is := n.(*ast.Ident)
		return is && name.Name == "iota"
	})
	for _, spec := range block.Specs {
		for _, name := range spec.(*ast.ValueSpec).Names {
			c, is := p.Scope().Lookup(name.Name).(*types.Const)
			if !is || c.Val().Kind() != constant.Int {
				continue
			}
			if _, named := c.Type().(*types.Named); named || counts || tagName.MatchString(c.Name()) {
				constants = append(constants, number{"const", p.Name(), c.Name(), c.Val().ExactString()})
			}
		}
	}
	return constants
}
