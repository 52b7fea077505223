package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const sampleProgram = `package main

func main() {
	//mutation:declaration drop 2 of 2
	count := max(1, 2)
	//mutation:skip skip
	//mutation:before before count *= 10
	//mutation:after after count *= 10
	//mutation:twoSites skip
	count++
	//mutation:init skip init
	//mutation:condition false
	//mutation:operand false 1 of 3
	//mutation:operands true 1,3 of 3
	//mutation:and and record("d", false)
	//mutation:replaceOperand replace "c" => "e"
	if count++; (record("a", true) || record("b", true)) && record("c", count < 20) {
		//mutation:precedence replace 2 => 1 + 2
		//mutation:twoSites after print("!")
		count = count * 2
	}
	switch {
	//mutation:or or count == 8
	case count < 0:
		print("negative")
	}
	//mutation:predicate false predicate
	print(count, func() bool { return count > 0 }())
}

func record(name string, result bool) bool {
	print(name)
	return result
}
`

func TestOneExecutableRunsEachMutation(t *testing.T) {
	expectedOutputs := map[string]string{
		"": "ac8true", "declaration": "ac6true", "skip": "ac6true", "before": "ac22true", "after": "ac31true",
		"twoSites": "ac!6true", "init": "ac6true", "condition": "4true", "operand": "bc8true", "operands": "8true",
		"and": "acd4true", "replaceOperand": "ae8true", "precedence": "ac12true", "or": "acnegative8true",
		"predicate": "ac8false",
	}
	var mutations []mutation
	for name := range expectedOutputs {
		mutations = append(mutations, mutation{name: name})
	}
	directory := t.TempDir()
	file, err := parseSourceFile(filepath.Join(directory, "main.go"), []byte(sampleProgram))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "go.mod"), []byte("module sample\ngo 1.21\n"), 0o600))
	overlayPath, err := writeOverlay(t.TempDir(), instrumentFiles([]*sourceFile{file}, mutations))
	require.NoError(t, err)
	output, err := exec.CommandContext(t.Context(), "go", "build", "-C", directory, "-overlay", overlayPath).CombinedOutput()
	require.NoError(t, err, "%s", output)

	for name, expected := range expectedOutputs {
		output, _, err := runTests(t.Context(), filepath.Join(directory, "sample"), name, nil)
		require.NoError(t, err)
		assert.Equal(t, expected, output, "mutation %q", name)
	}
}

func parseFunctionBody(body string) (*sourceFile, error) {
	return parseSourceFile("sample.go", []byte("package p\nfunc f() {\n"+body+"\n}"))
}

func TestInvalidDirectiveIsRefused(t *testing.T) {
	for body, expected := range map[string]string{
		"//mutation:m skip":                          "sample.go:3:1: mutation m: no statement begins on line 4",
		"//mutation:m skip\n\nf()":                   "no statement begins",
		"f() //mutation:m skip\nf()":                 "on its own line",
		"//mutation:m invert\nf()":                   `unknown operator "invert"`,
		"//mutation:m skip init\nif a {}":            `no part "init"`,
		"//mutation:m true\nf()":                     "0 conditions",
		"//mutation:m true predicate\nreturn a":      "no function literal",
		"//mutation:m true 1 of 2\nf(a || b && c)":   `must end with "of 3"`,
		"//mutation:m true 3 of 2\nf(a || b)":        "from 1 to 2",
		"//mutation:m drop 1 of 2\nf(a, b)":          "no call of min",
		"//mutation:m replace a\nf(a)":               "OLD => NEW",
		"//mutation:m replace a => b\nif c { f(a) }": "0 times instead of once",
		"//mutation:m replace a => b\nf(a, a)":       "2 times instead of once",
		"//mutation:m replace a => b\na := 1":        "only the values",
		"switch {\n//mutation:m skip\ncase a:\n}":    "only the condition",
	} {
		_, err := parseFunctionBody(body)
		assert.ErrorContains(t, err, expected, body)
	}
}

func TestOrphanedDirectiveAndRowAreReported(t *testing.T) {
	file, err := parseFunctionBody("//mutation:onlyDirective skip\nf()")
	require.NoError(t, err)
	err = checkOrphans([]*sourceFile{file}, []mutation{{name: "onlyRow"}})
	assert.ErrorContains(t, err, "sample.go:3:1: mutation onlyDirective has no row")
	assert.ErrorContains(t, err, "mutation onlyRow has no directive")
}
