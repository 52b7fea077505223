package main

import (
	"bytes"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// directivePrefix begins a comment of the form "//mutation:NAME OPERATOR [ARGUMENT]". It applies to the statement
// or case clause on the next line that is no comment.
const directivePrefix = "//mutation:"

// sourceDirectories are searched for directives. They are relative to the module's root directory.
var sourceDirectories = []string{"internal", "kv"}

// sourceFile is a Go file with its directives.
type sourceFile struct {
	path    string
	content []byte
	fileSet *token.FileSet
	syntax  *ast.File
	sites   []site
}

// site is a resolved directive. A mutation can have several sites.
type site struct {
	name     string
	position token.Position
	rewrites []rewrite
}

// loadSourceFiles returns the Go files that contain a directive, with absolute paths.
func loadSourceFiles(moduleDirectory string) ([]*sourceFile, error) {
	moduleDirectory, err := filepath.Abs(moduleDirectory)
	if err != nil {
		return nil, err
	}
	var files []*sourceFile
	var errs []error
	loadFile := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || !bytes.Contains(content, []byte(directivePrefix)) {
			return err
		}
		file, err := parseSourceFile(path, content)
		files, errs = append(files, file), append(errs, err)
		return nil
	}
	for _, directory := range sourceDirectories {
		if err := filepath.WalkDir(filepath.Join(moduleDirectory, directory), loadFile); err != nil {
			return nil, err
		}
	}
	return files, errors.Join(errs...)
}

// parseSourceFile resolves the directives in content. The error names every invalid directive.
func parseSourceFile(path string, content []byte) (*sourceFile, error) {
	fileSet := token.NewFileSet()
	syntax, err := parser.ParseFile(fileSet, path, content, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	f := &sourceFile{path: path, content: content, fileSet: fileSet, syntax: syntax}
	var errs []error
	for _, group := range syntax.Comments {
		for _, comment := range group.List {
			text, isDirective := strings.CutPrefix(comment.Text, directivePrefix)
			if !isDirective {
				continue
			}
			name, operation, _ := strings.Cut(text, " ")
			position := fileSet.Position(comment.Pos())
			rewrites, err := f.resolveDirective(position, operation, fileSet.Position(group.End()).Line+1)
			if err != nil {
				errs = append(errs, fmt.Errorf("%s: mutation %s: %w", position, name, err))
			}
			f.sites = append(f.sites, site{name, position, rewrites})
		}
	}
	return f, errors.Join(errs...)
}

// resolveDirective applies operation, from the directive at position, to the statement that begins on targetLine.
func (f *sourceFile) resolveDirective(position token.Position, operation string, targetLine int) ([]rewrite, error) {
	indentation := f.content[position.Offset-position.Column+1 : position.Offset]
	if len(bytes.TrimSpace(indentation)) > 0 {
		return nil, errors.New("the directive must be on its own line")
	}
	for node := range ast.Preorder(f.syntax) {
		statement, isStatement := node.(ast.Stmt)
		_, isBlock := node.(*ast.BlockStmt)
		if isStatement && !isBlock && f.fileSet.Position(node.Pos()).Line == targetLine {
			operator, argument, _ := strings.Cut(operation, " ")
			return target{f, statement}.applyOperator(operator, argument)
		}
	}
	return nil, fmt.Errorf("no statement begins on line %d", targetLine)
}

func (f *sourceFile) getOffset(position token.Pos) int { return f.fileSet.Position(position).Offset }

func (f *sourceFile) getText(start, end token.Pos) string {
	return string(f.content[f.getOffset(start):f.getOffset(end)])
}
