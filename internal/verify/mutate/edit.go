package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// edit replaces the only occurrence of original in file, which is relative to the directory internal.
type edit struct{ file, original, replacement string }

// applyEdits returns the edited sources by absolute path.
func applyEdits(moduleDirectory string, edits []edit) (map[string]string, error) {
	sources := map[string]string{}
	for _, e := range edits {
		path, err := filepath.Abs(filepath.Join(moduleDirectory, "internal", e.file))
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
		if count := strings.Count(sources[path], e.original); count != 1 {
			return nil, fmt.Errorf("internal/%s contains %q %d times instead of once: update the edit", e.file, e.original, count)
		}
		sources[path] = strings.Replace(sources[path], e.original, e.replacement, 1)
	}
	return sources, nil
}

// writeOverlay creates outputDirectory with the edited sources, and returns the argument of -overlay.
func writeOverlay(moduleDirectory, outputDirectory string, edits []edit) (string, error) {
	sources, err := applyEdits(moduleDirectory, edits)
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
