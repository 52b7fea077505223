package jubilee_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	localLinkPattern   = regexp.MustCompile(`\]\(([^):# ]*)(?:#([^) ]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readProse(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

func listAnchors(t *testing.T, path string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(t, path), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestMarkdownLinksResolve(t *testing.T) {
	linkCount := 0
	require.NoError(t, filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if name := filepath.Base(path); err == nil && entry.IsDir() && slices.Contains([]string{".git", "bin", "node_modules"}, name) {
			return fs.SkipDir
		} else if err != nil || filepath.Ext(name) != ".md" {
			return err
		}
		for _, link := range localLinkPattern.FindAllStringSubmatch(readProse(t, path), -1) {
			linkCount++
			target := path
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			if _, err := os.Stat(target); assert.NoError(t, err, path) && link[2] != "" {
				assert.True(t, slices.Contains(listAnchors(t, target), link[2]), "%s: %s has no heading #%s", path, target, link[2])
			}
		}
		return nil
	}))
	require.Positive(t, linkCount)
}
