package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"syscall"
	"time"

	"jubilee.example/jubilee/internal/base/logqueue"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/coordinator"
)

const (
	exitSuccess        = 0
	exitFailure        = 1
	exitUsage          = 2
	exitOutcomeUnknown = 3
	exitViolation      = 4
	// exitBrokenPipe is what a shell reports for a process that SIGPIPE has ended.
	exitBrokenPipe = 141
)

// logFlushTimeout bounds the wait for a stalled standard error at exit.
const logFlushTimeout = 2 * time.Second

// defaultErrorCodes holds the "code" of a JSON error for each exit code.
var defaultErrorCodes = map[int]string{
	exitFailure:        "failed",
	exitUsage:          "invalid_argument",
	exitOutcomeUnknown: "outcome_unknown",
	exitViolation:      "consistency_violation",
}

// environment is what every command receives: the standard streams and the global flags.
type environment struct {
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	Logger         *slog.Logger
	// JSON is the value of --json.
	JSON bool
	// isLogJSON makes the final error a log record too, so that every line of standard error is JSON.
	isLogJSON bool
	// log carries the records of Logger and the final error to Stderr.
	log *logqueue.Writer
}

func newEnvironment(flags globalFlags, stdin io.Reader, stdout, stderr io.Writer) *environment {
	options := &slog.HandlerOptions{Level: flags.LogLevel, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Value.Kind() == slog.KindDuration { // The JSON handler would print nanoseconds without a unit.
			attribute.Value = slog.StringValue(attribute.Value.String())
		}
		return attribute
	}}
	env := &environment{Stdin: stdin, Stdout: stdout, Stderr: stderr, JSON: flags.JSON, isLogJSON: flags.LogFormat == "json"}
	env.log = logqueue.NewWriter(stderr, func(recordCount int) { env.Logger.Error("log records dropped", "record_count", recordCount) })
	env.Logger = slog.New(slog.NewTextHandler(env.log, options))
	if env.isLogJSON {
		env.Logger = slog.New(slog.NewJSONHandler(env.log, options))
	}
	return env
}

// printResult writes result as one line of JSON with --json, and otherwise text and a newline.
func (e *environment) printResult(result any, text string) error {
	if e.JSON {
		return json.NewEncoder(e.Stdout).Encode(result)
	}
	_, err := fmt.Fprintln(e.Stdout, text)
	return err
}

// exitError is an error with an exit code and the "code" of its JSON form.
type exitError struct {
	error
	exitCode  int
	errorCode string
}

func (e *exitError) Unwrap() error { return e.error }

// withExitCode makes a non-nil err end the process with exitCode instead of exitFailure.
func withExitCode(exitCode int, err error) error {
	if err == nil {
		return nil
	}
	return &exitError{error: err, exitCode: exitCode, errorCode: defaultErrorCodes[exitCode]}
}

// reportError writes a non-nil err to standard error, flushes the log and returns the exit code.
func (e *environment) reportError(err error) int {
	defer e.log.Flush(logFlushTimeout)
	if err == nil {
		return exitSuccess
	}
	if fileError, isFileError := errors.AsType[*fs.PathError](err); isFileError && errors.Is(fileError, syscall.EPIPE) {
		return exitBrokenPipe
	}
	failure := &exitError{exitCode: exitFailure, errorCode: defaultErrorCodes[exitFailure]}
	errors.As(err, &failure)
	switch {
	case e.JSON:
		report := map[string]any{"code": failure.errorCode, "message": err.Error()}
		if itemFull := coordinator.GetItemFull(err); itemFull != nil {
			report["item_full"] = itemFull
		}
		if failed, isSessionError := errors.AsType[*sessionError](err); isSessionError && failure.exitCode != exitUsage {
			report["session_token"] = failed.token
		}
		_ = json.NewEncoder(e.log).Encode(report)
	case e.isLogJSON:
		e.Logger.Error("command failed", "code", failure.errorCode, "error", err)
	default:
		fmt.Fprintln(e.log, "jubilee:", err)
	}
	return failure.exitCode
}

// configFlag is the required --config flag. Commands embed it.
type configFlag struct {
	Config string `required:"" placeholder:"FILE" help:"Path of cluster.yaml."`
}

// loadConfig reads the file that --config names. Its errors have the exit code exitUsage.
func (f configFlag) loadConfig() (*topology.Config, error) {
	config, err := topology.Load(f.Config)
	return config, withExitCode(exitUsage, err)
}
