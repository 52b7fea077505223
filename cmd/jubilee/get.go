package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"jubilee.example/jubilee"
)

func init() { registerCommand[getCommand]("get", "Read keys in one snapshot.") }

// selectionFlags are the flags that get and watch share.
type selectionFlags struct {
	sessionFlags
	Keys       []string `arg:"" name:"key" sep:"none" help:"Keys to read."`
	Fields     []string `name:"field" sep:"none" placeholder:"NAME" help:"Read only this field and counter of each key. Repeatable."`
	Limit      *int     `help:"Read only one page of this many fields and counters of each key (default: 1000 with the next two flags)."`
	StartAfter *string  `placeholder:"NAME" help:"Start the page after this name."`
	Descending bool     `help:"Page from the highest name down."`
}

func (f *selectionFlags) buildRequest() jubilee.ReadRequest {
	request := jubilee.ReadRequest{Keys: jubilee.SelectKeys(f.Keys...)}
	for index := range request.Keys {
		request.Keys[index].Fields = f.Fields
		if f.Limit != nil || f.StartAfter != nil || f.Descending {
			request.Keys[index].FieldRange = &jubilee.FieldRange{
				StartAfter: getFlagValue(f.StartAfter, ""), Limit: getFlagValue(f.Limit, 0), IsDescending: f.Descending,
			}
		}
	}
	return request
}

type getCommand struct {
	selectionFlags
	ReferencedKeyPrefix string `placeholder:"PREFIX" help:"For each field, also read the key that is PREFIX followed by the field's name."`
	ReferencesByValue   bool   `help:"Append each field's value to --referenced-key-prefix, instead of its name."`
	Raw                 bool   `help:"Print only the bytes of one key's value, or of its one --field. Fail if there is none."`
}

type getResult struct {
	SessionToken jubilee.Token `json:"session_token"`
	Items        []itemResult  `json:"items"`
}

type itemResult struct {
	Key      string            `json:"key"`
	Exists   bool              `json:"exists"`
	Version  string            `json:"version"`
	Value    []byte            `json:"value"`
	Fields   map[string][]byte `json:"fields"`
	Counters map[string]string `json:"counters"`
	// NextStartAfter is set if a page has a successor.
	NextStartAfter string `json:"next_start_after,omitempty"`
	// ReferencedItems is nil without --referenced-key-prefix.
	ReferencedItems []itemResult `json:"referenced_items,omitzero"`
}

func (c *getCommand) Run(ctx context.Context, env *environment) error {
	if c.Raw && (len(c.Keys) > 1 || len(c.Fields) > 1 || env.JSON || c.ReferencedKeyPrefix != "") {
		return withExitCode(exitUsage, errors.New("--raw takes one key, at most one --field, and neither --json nor --referenced-key-prefix"))
	}
	request := c.buildRequest()
	if c.Raw && request.Keys[0].FieldRange != nil {
		return withExitCode(exitUsage, errors.New("--raw cannot print a page"))
	}
	for index := range request.Keys {
		request.Keys[index].ReferencedKeyPrefix, request.Keys[index].ReferencesByValue = c.ReferencedKeyPrefix, c.ReferencesByValue
	}
	return c.readInSession(ctx, env, func(ctx context.Context, session *jubilee.Session) error {
		snapshot, err := session.Read(ctx, request)
		if err != nil {
			return err
		}
		if c.Raw {
			return c.printRawValue(env, snapshot.Items[0])
		}
		return printSnapshot(env, session, snapshot)
	})
}

func printSnapshot(env *environment, session *jubilee.Session, snapshot jubilee.ReadResult) error {
	result := getResult{SessionToken: session.GetToken()}
	var lines []string
	for _, item := range snapshot.Items {
		result.Items = append(result.Items, newItemResult(item))
		lines = append(lines, formatItem(item)...)
		for _, referenced := range item.ReferencedItems {
			lines = append(lines, formatItem(referenced)...)
		}
	}
	return env.printResult(result, strings.Join(lines, "\n"))
}

func (c *getCommand) printRawValue(env *environment, item jubilee.Item) error {
	value, exists, name := item.Value, item.Exists, fmt.Sprintf("key %q", item.Key)
	if len(c.Fields) > 0 {
		value, exists = item.Fields[c.Fields[0]]
		name = fmt.Sprintf("field %q of %s", c.Fields[0], name)
	}
	if !exists {
		return &exitError{error: fmt.Errorf("%s does not exist", name), exitCode: exitFailure, errorCode: "not_found"}
	}
	_, err := env.Stdout.Write(value)
	return err
}

// newItemResult converts item. Empty values and maps are encoded as such, never as null.
func newItemResult(item jubilee.Item) itemResult {
	result := itemResult{
		Key: item.Key, Exists: item.Exists, Version: item.Version.String(), NextStartAfter: item.NextStartAfter,
		Value: append([]byte{}, item.Value...), Fields: map[string][]byte{}, Counters: map[string]string{},
	}
	for name, value := range item.Fields {
		result.Fields[name] = append([]byte{}, value...)
	}
	for name, value := range item.Counters {
		result.Counters[name] = strconv.FormatInt(value, 10)
	}
	if item.ReferencedItems != nil {
		result.ReferencedItems = make([]itemResult, len(item.ReferencedItems))
	}
	for index, referenced := range item.ReferencedItems {
		result.ReferencedItems[index] = newItemResult(referenced)
	}
	return result
}

// formatItem quotes all stored text, so that it cannot carry control characters to a terminal.
func formatItem(item jubilee.Item) []string {
	if !item.Exists {
		return []string{fmt.Sprintf("%q is absent", item.Key)}
	}
	lines := []string{fmt.Sprintf("%q version %s", item.Key, item.Version)}
	if len(item.Value) > 0 {
		lines = append(lines, fmt.Sprintf("  value %q", item.Value))
	}
	for _, name := range slices.Sorted(maps.Keys(item.Fields)) {
		lines = append(lines, fmt.Sprintf("  field %q = %q", name, item.Fields[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(item.Counters)) {
		lines = append(lines, fmt.Sprintf("  counter %q = %d", name, item.Counters[name]))
	}
	if item.NextStartAfter != "" {
		lines = append(lines, fmt.Sprintf("  more names follow after %q", item.NextStartAfter))
	}
	return lines
}
