package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// switchVariable is the environment variable that names the active mutation of an instrumented executable.
const switchVariable = "JUBILEE_MUTATION"

type rewriteKind int

// The order of the kinds is their nesting order on one node, outermost first.
const (
	insertBefore rewriteKind = iota
	insertAfter
	replaceStatement
	replaceBoolean
)

// rewrite runs code before, after or instead of node while its mutation is active.
type rewrite struct {
	kind rewriteKind
	node ast.Node
	code string
}

// buildWrapper returns the code to insert on both sides of the node. switchName is a boolean variable.
func (r rewrite) buildWrapper(switchName string) (prefix, suffix string) {
	conditional := "if " + switchName + " { " + r.code + " }"
	switch r.kind {
	case insertBefore:
		return conditional + "; ", ""
	case insertAfter:
		return "", "; " + conditional
	case replaceStatement:
		return conditional + " else { ", " }"
	default:
		return fmt.Sprintf("(%[1]s && (%[2]s) || !%[1]s && (", switchName, r.code), "))"
	}
}

// getSwitchName returns the identifier of the variable that is true while the mutation is active.
func getSwitchName(mutationName string) string {
	return "mutation_" + strings.ReplaceAll(mutationName, ".", "_")
}

// instrumentSites returns the file's source with a run-time switch at each of sites. It only inserts text, so
// sites can nest, and with all switches off the original code runs.
func (f *sourceFile) instrumentSites(sites []site) string {
	type namedRewrite struct {
		rewrite
		name string
	}
	var rewrites []namedRewrite
	for _, s := range sites {
		for _, r := range s.rewrites {
			rewrites = append(rewrites, namedRewrite{r, s.name})
		}
	}
	slices.SortStableFunc(rewrites, func(a, b namedRewrite) int { // Outermost first.
		return cmp.Or(int(a.node.Pos()-b.node.Pos()), int(b.node.End()-a.node.End()), int(a.kind-b.kind))
	})
	insertions := map[int]string{} // By offset.
	for _, r := range rewrites {
		prefix, suffix := r.buildWrapper(getSwitchName(r.name))
		start, endOffset := f.fileSet.Position(r.node.Pos()), f.getOffset(r.node.End())
		// The line directive keeps the positions in compiler errors and stack traces.
		insertions[start.Offset] += fmt.Sprintf("%s/*line :%d:%d*/", prefix, start.Line, start.Column)
		insertions[endOffset] = suffix + insertions[endOffset]
	}
	source := string(f.content)
	for _, offset := range slices.Backward(slices.Sorted(maps.Keys(insertions))) {
		source = source[:offset] + insertions[offset] + source[offset:]
	}
	return "//line " + f.path + ":1:1\n" + source
}

// instrumentFiles returns, by path, the sources that have a site of one of mutations, and for each of their
// packages a new file that declares the switches.
func instrumentFiles(files []*sourceFile, mutations []mutation) map[string]string {
	sources := map[string]string{}
	for _, f := range files {
		sites := slices.DeleteFunc(slices.Clone(f.sites), func(s site) bool {
			return !slices.ContainsFunc(mutations, func(m mutation) bool { return m.name == s.name })
		})
		if len(sites) == 0 {
			continue
		}
		sources[f.path] = f.instrumentSites(sites)
		switchesPath := filepath.Join(filepath.Dir(f.path), "mutation_switches.go")
		switches := cmp.Or(sources[switchesPath], "package "+f.syntax.Name.Name+"\nimport \"os\"\n")
		for _, s := range sites {
			declaration := fmt.Sprintf("var %s = os.Getenv(%q) == %q\n", getSwitchName(s.name), switchVariable, s.name)
			if !strings.Contains(switches, declaration) {
				switches += declaration
			}
		}
		sources[switchesPath] = switches
	}
	return sources
}

// writeOverlay writes sources to outputDirectory, and returns the argument of go build -overlay.
func writeOverlay(outputDirectory string, sources map[string]string) (string, error) {
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(outputDirectory, strconv.Itoa(len(replacements))+"-"+filepath.Base(path))
		if err := os.WriteFile(replacements[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
