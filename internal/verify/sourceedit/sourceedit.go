// Package sourceedit changes source text for one build, with go build -overlay. The files stay as they are.
package sourceedit

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Edit replaces the only occurrence of Original in File, which is relative to the directory internal. If
// Original is empty, it appends Replacement.
type Edit struct{ File, Original, Replacement string }

// Apply returns the edited sources by absolute path.
func Apply(moduleDirectory string, edits []Edit) (map[string]string, error) {
	sources := map[string]string{}
	for _, e := range edits {
		path, err := filepath.Abs(filepath.Join(moduleDirectory, "internal", e.File))
		if err != nil {
			return nil, err
		}
		if sources[path] == "" {
			content, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			sources[path] = string(content)
		}
		switch count := strings.Count(sources[path], e.Original); {
		case e.Original == "":
			sources[path] += e.Replacement
		case count == 1:
			sources[path] = strings.Replace(sources[path], e.Original, e.Replacement, 1)
		default:
			return nil, fmt.Errorf("internal/%s contains %q %d times instead of once: update the edit", e.File, e.Original, count)
		}
	}
	return sources, nil
}

// WriteOverlay creates outputDirectory with the edited sources, and returns the argument of -overlay.
func WriteOverlay(moduleDirectory, outputDirectory string, edits []Edit) (string, error) {
	sources, err := Apply(moduleDirectory, edits)
	if err != nil {
		return "", err
	}
	if err := os.Mkdir(outputDirectory, 0o700); err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(outputDirectory, strconv.Itoa(len(replacements))+".go")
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
