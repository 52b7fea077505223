package topology

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"jubilee.example/jubilee/internal/base/tuning"
)

const fileHeader = `# Jubilee cluster configuration, for the nodes and clients of one cluster.
# cluster_id, shard_count, placement_version, replica_count and the id and zone of each entry of storage_nodes must not change.
# Addresses and seeds may change. The command "jubilee node" adds and removes storage nodes.
`

// Load reads and validates the configuration file at path, and resolves its CredentialsDirectory.
func Load(path string) (*Config, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster configuration: %w", err)
	}
	config, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("cluster configuration %s: %w", path, err)
	}
	if !filepath.IsAbs(config.CredentialsDirectory) {
		config.CredentialsDirectory = filepath.Join(filepath.Dir(path), config.CredentialsDirectory)
	}
	return config, nil
}

// Parse decodes and validates the content of a configuration file. An unknown field is an error.
func Parse(content []byte) (*Config, error) {
	config := &Config{}
	err := decodeDocument(content, config)
	if config.FormatVersion > FormatVersion { // Explains the unknown fields of a later format.
		return nil, newVersionError(config.FormatVersion)
	}
	if err := cmp.Or(err, config.Validate()); err != nil {
		return nil, err
	}
	return config, nil
}

// ParseTuning decodes and validates the fields of the section "tuning", separated by commas, with the rules of Parse.
// It also rejects 0. That selects the default, so an experiment that sets it would compare a value with itself.
func ParseTuning(fields string) (tuning.Values, error) {
	var values tuning.Values
	var texts map[string]string
	document := []byte("{" + fields + "}")
	if err := cmp.Or(decodeDocument(document, &values), values.Validate(), yaml.Unmarshal(document, &texts)); err != nil {
		return values, err
	}
	for _, name := range slices.Sorted(maps.Keys(texts)) {
		if duration, err := time.ParseDuration(texts[name]); err == nil && duration == 0 {
			return values, fmt.Errorf("tuning.%s %s is not positive and would select the default", name, texts[name])
		}
	}
	return values, nil
}

// durationRule replaces a match of durationErrorPattern, the decoder's message that names only a Go type.
const durationRule = "a duration needs one of the units h, m, s, ms, us and ns, such as 90s, 1h30m, or 24h for one day"

var durationErrorPattern = regexp.MustCompile(`(?s)cannot unmarshal .* into time\.Duration$`)

// decodeDocument decodes the only YAML document of content. It rejects unknown fields and ambiguous numbers.
func decodeDocument(content []byte, target any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	err := decoder.Decode(target)
	var typeError *yaml.TypeError
	switch {
	case errors.Is(err, io.EOF):
		return errors.New("the file is empty")
	case errors.As(err, &typeError):
		return quoteSourceLine(durationErrorPattern.ReplaceAllLiteralString(typeError.Errors[0], durationRule), content)
	case err != nil:
		return quoteSourceLine(strings.TrimPrefix(err.Error(), "yaml: "), content)
	case !errors.Is(decoder.Decode(&yaml.Node{}), io.EOF):
		return errors.New("the file has content after the first YAML document")
	}
	var document yaml.Node
	if err := yaml.Unmarshal(content, &document); err != nil {
		return err
	}
	if node := findAmbiguousNumber(&document); node != nil {
		return quoteSourceLine(fmt.Sprintf("line %d: number %s is not a plain decimal integer", node.Line, node.Value), content)
	}
	return nil
}

var decimalPattern = regexp.MustCompile(`^-?(0|[1-9][0-9]*)$`)

// findAmbiguousNumber returns a number that the YAML decoder would silently misread as an integer:
// it truncates 2.000 to 2, and reads 015 as octal.
func findAmbiguousNumber(node *yaml.Node) *yaml.Node {
	if (node.Tag == "!!int" || node.Tag == "!!float") && !decimalPattern.MatchString(node.Value) {
		return node
	}
	for _, child := range node.Content {
		if number := findAmbiguousNumber(child); number != nil {
			return number
		}
	}
	return nil
}

// secretPattern matches a line that may contain the password of a store.
var secretPattern = regexp.MustCompile(`(?i)@|password`)

// quoteSourceLine adds the source line, which names the field, to a message "line N: ...".
func quoteSourceLine(message string, content []byte) error {
	lines := strings.Split(string(content), "\n")
	var lineNumber int
	if _, err := fmt.Sscanf(message, "line %d:", &lineNumber); err != nil || lineNumber < 1 || lineNumber > len(lines) || secretPattern.MatchString(lines[lineNumber-1]) {
		return errors.New(message)
	}
	return fmt.Errorf("%s (%.80q)", message, strings.TrimSpace(lines[lineNumber-1]))
}

// Encode validates c and returns the content of its configuration file.
func (c *Config) Encode() ([]byte, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	content := bytes.NewBufferString(fileHeader)
	encoder := yaml.NewEncoder(content)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(c), encoder.Close())
	return content.Bytes(), err
}
