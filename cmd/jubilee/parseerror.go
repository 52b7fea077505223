package main

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/alecthomas/kong"
)

// parameterPattern captures kong's name of a flag or a positional parameter.
const parameterPattern = `(--[-a-z0-9]+|\[?<[-a-z0-9]+>(?: \.\.\.)?\]?)`

// These patterns match the kong errors that repeat an argument, and capture the parts that do not.
var (
	unexpectedArgumentPattern = regexp.MustCompile(`(?s)^(unexpected (?:argument|flag argument|token)|unknown flag) .*?(, did you mean (?:one of )?"[-a-z0-9", ]+"\?)?$`)
	enumErrorPattern          = regexp.MustCompile(`^(` + parameterPattern + ` must be one of \S+) but got `)
	decodeErrorPattern        = regexp.MustCompile(`(?s)^` + parameterPattern + `: (.*?)(?: \(from envar (\w+)=".*)?$`)
	missingValuePattern       = regexp.MustCompile(`^(?:expected \w+ value but got|missing value)`)
	decodeReasonPattern       = regexp.MustCompile(`^((?:expected|bool value) .*?) but got |^(invalid map \w+) |(tuning\.\w+ \S+ is [\w ]+$)`)
	commandNamePattern        = regexp.MustCompile(`^[a-z][-a-z]*$`)
	longFlagPattern           = regexp.MustCompile(`^--[a-z]`)
)

// redactParseError removes the text of an argument or an environment variable from err, because it
// can be part of a value or of a store URL with a password.
func redactParseError(parser *kong.Kong, arguments []string, err error) error {
	if match := enumErrorPattern.FindStringSubmatch(err.Error()); match != nil {
		return errors.New(match[1])
	}
	if match := decodeErrorPattern.FindStringSubmatch(err.Error()); match != nil {
		return redactDecodeError(match[1], match[2], match[3])
	}
	match := unexpectedArgumentPattern.FindStringSubmatch(err.Error())
	if match == nil {
		return err
	}
	kind, hint := match[1], match[2]
	for index, argument := range arguments {
		traced, traceErr := kong.Trace(parser, arguments[:index+1])
		if traceErr != nil || traced.Error == nil || traced.Error.Error() != err.Error() {
			continue
		}
		if selected := traced.Selected(); selected == nil || !selected.Leaf() {
			if commandNamePattern.MatchString(argument) {
				return err
			}
		} else if kind == "unknown flag" && len(selected.Positional) > 0 && !longFlagPattern.MatchString(argument) {
			hint = `; an argument that starts with "-" must follow "--"`
		}
		return fmt.Errorf("%s at position %d%s", kind, index+1, hint)
	}
	return errors.New(kind)
}

// redactDecodeError keeps only the known parts of cause, because any decoder may repeat its input.
func redactDecodeError(parameterName, cause, variableName string) error {
	reason := "invalid value"
	if missingValuePattern.MatchString(cause) {
		reason = fmt.Sprintf(`missing value; write %s=VALUE if it starts with "-"`, parameterName)
	} else if match := decodeReasonPattern.FindStringSubmatch(cause); match != nil {
		reason = strings.Join(match[1:], "")
	}
	if variableName != "" {
		parameterName = "environment variable " + variableName
	}
	return fmt.Errorf("%s: %s", parameterName, reason)
}
