// Command jubilee runs, operates and tests Jubilee clusters. docs/cli.md describes its commands.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"
	"unicode/utf8"

	"github.com/alecthomas/kong"
)

const (
	variablePrefix = "JUBILEE"
	description    = `Atomic multi-key transactions in causal order over a sharded key-value store.

Exit codes: 0 success, 1 operation failed, 2 invalid usage or configuration, 3 transaction outcome unknown or offline export incomplete, 4 consistency violation found.`
)

// command is a subcommand: a struct whose fields are kong flags and arguments.
type command interface {
	// Run executes the command. ctx is canceled by the first SIGINT or SIGTERM.
	Run(ctx context.Context, env *environment) error
}

var commandFactories []func() kong.Option

// registerCommand adds the subcommand T. Each command's file calls it from init:
//
//	func init() { registerCommand[statusCommand]("status", "Show the state of a cluster.") }
func registerCommand[T any, P interface {
	*T
	command
}](name, help string) {
	commandFactories = append(commandFactories, func() kong.Option {
		return kong.DynamicCommand(name, help, "", P(new(T)))
	})
}

type globalFlags struct {
	JSON      bool       `help:"Print results and errors as JSON."`
	LogLevel  slog.Level `default:"info" help:"Lowest level to log: debug, info, warn or error."`
	LogFormat string     `default:"text" enum:"text,json" help:"Format of the log on standard error: text or json."`
}

func main() {
	// A panic then ends the process with SIGABRT. Its default exit code is exitUsage, after which a service is not restarted.
	debug.SetTraceback("crash")
	// A write to a closed standard stream then returns EPIPE, so a server continues and an export releases its snapshot.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, restoreSignals) // A second signal terminates the process.
	os.Exit(runCommandLine(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

func newParser(flags *globalFlags, options ...kong.Option) *kong.Kong {
	options = append(options,
		kong.Name("jubilee"), kong.Description(description), kong.DefaultEnvars(variablePrefix), kong.ConfigureHelp(kong.HelpOptions{Compact: true}))
	for _, newCommand := range commandFactories {
		options = append(options, newCommand())
	}
	return kong.Must(flags, options...)
}

// runCommandLine executes the command that arguments select and returns the exit code.
func runCommandLine(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	var flags globalFlags
	hasPrintedHelp := false
	parser := newParser(&flags, kong.Writers(stdout, stderr), kong.Exit(func(int) { hasPrintedHelp = true }), kong.BindTo(ctx, (*context.Context)(nil)))
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	parsed, err := parser.Parse(arguments)
	if hasPrintedHelp {
		return exitSuccess
	}
	if err == nil {
		err = errors.Join(checkRepeatedFlags(parsed), checkVariableEncoding(parsed))
	} else {
		err = redactParseError(parser, arguments, err)
	}
	// kong replaces invalid bytes by U+FFFD, which would alter a value and merge distinct keys.
	if index := slices.IndexFunc(arguments, func(argument string) bool { return !utf8.ValidString(argument) }); index >= 0 {
		err = fmt.Errorf("argument %d is not valid UTF-8; a binary value needs --value-file", index+1)
	}
	env := newEnvironment(flags, stdin, stdout, stderr)
	if err != nil {
		env.JSON = env.JSON || slices.Contains(arguments, "--json")
		return env.reportError(withExitCode(exitUsage, fmt.Errorf("%w (see --help)", err)))
	}
	warnAboutIgnoredVariables(parsed, env.Logger)
	return env.reportError(parsed.Run(env))
}
