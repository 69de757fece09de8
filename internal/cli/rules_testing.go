package cli

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"rove.example/rove/internal/tools/ruletest"
)

// testMark stands before the extension of a file of tests: parcel.test.yaml tests parcel.yaml.
const testMark = ".test"

// RulesTestCmd runs the tests that are written beside rules, with no cluster.
type RulesTestCmd struct {
	Paths []string `arg:"" optional:"" default:"." help:"Files named *.test.yaml, the rules files beside them, or folders to search."`
	Only  string   `placeholder:"TEXT" help:"Run only the tests whose names contain this."`
}

// Run prints each test's result. It exits with 1 if any fails.
func (c *RulesTestCmd) Run(ctx context.Context, out *Output) error {
	var results []ruletest.Result
	for _, path := range c.Paths {
		files, err := findTestFiles(path)
		if err != nil {
			return err
		}
		for _, file := range files {
			some, err := c.runFile(ctx, out, file)
			if err != nil {
				return fmt.Errorf("%s: %w", file, err)
			}
			results = append(results, some...)
		}
	}
	if len(results) == 0 {
		return fmt.Errorf("--only: no test's name contains %q", c.Only)
	}
	failed := 0
	for _, result := range results {
		if !result.Passed {
			failed++
		}
	}
	out.Notef("%d passed, %d failed", len(results)-failed, failed)
	if failed > 0 {
		return ExitError{Code: ExitFound}
	}
	return nil
}

// splitTestPath returns a path without its extension and the mark of a file of tests.
func splitTestPath(path string) (stem string, isTest bool) {
	ext := filepath.Ext(path)
	stem = strings.TrimSuffix(path, ext)
	mark := filepath.Ext(stem)
	if !strings.EqualFold(mark, testMark) {
		return stem, false
	}
	return strings.TrimSuffix(stem, mark), strings.EqualFold(ext, ".yaml") || strings.EqualFold(ext, ".yml")
}

// findBeside returns the YAML file with the given stem. It prefers the extension of its partner, which it also names if there is none.
func findBeside(stem, partner string) string {
	for _, ext := range []string{filepath.Ext(partner), ".yaml", ".yml", ".YAML", ".YML"} {
		if _, err := os.Stat(stem + ext); err == nil {
			return stem + ext
		}
	}
	return stem + filepath.Ext(partner)
}

func findTestFiles(root string) (files []string, err error) {
	info, err := os.Stat(root)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		stem, isTest := splitTestPath(root)
		if isTest {
			return []string{root}, nil
		}
		tests := findBeside(stem+testMark, root)
		if _, err := os.Stat(tests); err != nil {
			return nil, fmt.Errorf("%s is not named *%s.yaml, so it was taken for rules, and no tests stand beside it: %w", root, testMark, err)
		}
		return []string{tests}, nil
	}
	err = fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != "." && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		if _, isTest := splitTestPath(path); isTest {
			files = append(files, filepath.Join(root, path))
		}
		return err
	})
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("there is no file named *%s.yaml under %s", testMark, root)
	}
	return files, err
}

func (c *RulesTestCmd) runFile(ctx context.Context, out *Output, path string) (results []ruletest.Result, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := ruletest.Parse(text)
	if err != nil {
		return nil, err
	}
	stem, _ := splitTestPath(path)
	rulesPath := findBeside(stem, path)
	if filepath.IsAbs(file.Rules) {
		rulesPath = file.Rules
	} else if file.Rules != "" {
		rulesPath = filepath.Join(filepath.Dir(path), file.Rules)
	}
	_, set, err := readRules(out, rulesPath)
	if err != nil {
		return nil, err
	}
	for _, test := range file.Tests {
		if !strings.Contains(test.Name, c.Only) {
			continue
		}
		result, err := test.Run(set)
		if err != nil {
			return nil, fmt.Errorf("test %q: %w", test.Name, err)
		}
		if err := printTestResult(out, path, result); err != nil {
			return nil, err
		}
		results = append(results, result)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return results, nil
}

func printTestResult(out *Output, path string, result ruletest.Result) error {
	if !out.Terminal {
		return out.JSON(struct {
			File string `json:"file"`
			ruletest.Result
		}{path, result})
	}
	if result.Passed {
		out.Printf("ok    %s (%d arrival orders)\n", Text(result.Name), result.Orders)
		return nil
	}
	out.Printf("FAIL  %s (%s)\n", Text(result.Name), Text(path))
	for _, f := range result.Failures {
		instance := f.Rule
		if f.Trigger != "" {
			instance += " at " + f.Trigger
		}
		out.Printf("      %s: got %s, want %s\n", Text(instance), f.Got, f.Want)
		for _, line := range f.Details {
			out.Printf("        %s\n", Text(line))
		}
	}
	if len(result.Arrival) > 0 {
		out.Printf("      it passes as written, but not when the events arrive as: %s\n", Text(strings.Join(result.Arrival, ", ")))
	}
	return nil
}
