package main

import (
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// getVariableName returns the environment variable that the conventions give a flag.
func getVariableName(flagName string) string {
	return variablePrefix + "_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

func isOnCommandLine(parsed *kong.Context, flag *kong.Flag) bool {
	return slices.ContainsFunc(parsed.Path, func(element *kong.Path) bool { return element.Flag == flag && !element.Resolved })
}

// warnAboutIgnoredVariables logs each JUBILEE_* environment variable that no command reads, or that is named after a
// flag of this command which has none. Such a flag is a consent that must not stay set, or its variable has another meaning.
func warnAboutIgnoredVariables(parsed *kong.Context, logger *slog.Logger) {
	var knownNames []string
	_ = kong.Visit(parsed.Model, func(node kong.Visitable, next kong.Next) error {
		if flag, isFlag := node.(*kong.Flag); isFlag {
			knownNames = append(knownNames, flag.Envs...)
		}
		return next(nil)
	})
	for _, flag := range parsed.Flags() {
		name := getVariableName(flag.Name)
		if _, isSet := os.LookupEnv(name); isSet && len(flag.Envs) == 0 && !isOnCommandLine(parsed, flag) {
			logger.Warn("ignored environment variable; this command takes the setting only as a flag", "name", name, "flag", "--"+flag.Name)
			knownNames = append(knownNames, name)
		}
	}
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		if strings.HasPrefix(name, variablePrefix+"_") && !slices.Contains(knownNames, name) {
			logger.Warn("unknown environment variable", "name", name)
		}
	}
}
