package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/server/coordinator"
)

// sessionFlags are the flags of the commands that run one library call.
type sessionFlags struct {
	configFlag
	credentialFlag
	SessionToken []string      `placeholder:"TOKEN" help:"Session token of a result of another user or host, to order this call after it. Repeatable."`
	Timeout      time.Duration `default:"10s" help:"Deadline of the call, retries included."`

	store sessionStore
}

type sessionOperation func(ctx context.Context, session *jubilee.Session) error

// recordUnknownCommits precedes every wait of a command. Meanwhile another command may abort an unknown commit of
// the session and remove its file, and this command must then fail too.
func (f *sessionFlags) recordUnknownCommits() (clusterID string, err error) {
	config, err := f.loadConfig()
	if err != nil {
		return "", err
	}
	_ = f.store.listFiles(config.ClusterID) // loadSession reports the error.
	f.store.nextKeyCodec = loadNextKeyCodec(config)
	return config.ClusterID, nil
}

// runInSession runs operation, and gives a library error its exit code and API error code.
func (f *sessionFlags) runInSession(ctx context.Context, env *environment, operation sessionOperation) error {
	return f.runOperation(ctx, env, operation, false)
}

// readInSession is runInSession, but continues without a stored session whose history is lost. The next write still fails for it.
func (f *sessionFlags) readInSession(ctx context.Context, env *environment, operation sessionOperation) error {
	return f.runOperation(ctx, env, operation, true)
}

func (f *sessionFlags) runOperation(ctx context.Context, env *environment, operation sessionOperation, isReadOnly bool) error {
	if err := checkFlagMinimum("timeout", &f.Timeout, time.Millisecond); err != nil {
		return withExitCode(exitUsage, err)
	}
	clusterID, err := f.recordUnknownCommits()
	if err != nil {
		return err
	}
	client, err := jubilee.Open(f.Config, jubilee.Options{CredentialName: f.Credential})
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer client.Close()
	session, err := client.ResumeSession(jubilee.Token(strings.Join(f.SessionToken, ",")))
	if err != nil {
		return withExitCode(exitUsage, fmt.Errorf("--session-token: %w", err))
	}
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	storeErr := f.store.loadSession(clusterID, session)
	err = operation(ctx, session)
	if isReadOnly && len(f.SessionToken) == 0 && errors.Is(err, router.ErrHistoryLost) {
		env.Logger.Warn("reading without the stored session", "error", err)
		session = client.NewSession()
		err = operation(ctx, session)
	} else if storeErr == nil {
		storeErr = f.store.saveSession(session, err)
	}
	if storeErr = errors.Join(storeErr, f.store.running.removeFile()); storeErr != nil {
		env.Logger.Warn("session file unavailable: order commands with --session-token, or set XDG_CACHE_HOME", "error", storeErr)
	}
	if err != nil {
		return &sessionError{classifyLibraryError(err), session.GetToken()}
	}
	return nil
}

// sessionError is the failure of a call, and the token of its session afterwards.
type sessionError struct {
	error
	token jubilee.Token
}

func (e *sessionError) Unwrap() error { return e.error }

func classifyLibraryError(err error) error {
	if _, isClassified := errors.AsType[*exitError](err); isClassified || err == nil {
		return err
	}
	failure := &exitError{error: err, exitCode: exitFailure, errorCode: coordinator.GetErrorCode(err).String()}
	switch {
	case errors.Is(err, jubilee.ErrIDOutOfRange):
		failure.exitCode = exitOutcomeUnknown
	case errors.Is(err, jubilee.ErrOutcomeUnknown):
		return withExitCode(exitOutcomeUnknown, err)
	case errors.Is(err, jubilee.ErrInvalidArgument):
		failure.exitCode = exitUsage
	}
	return failure
}

// readInput returns the content of the file at path, or of standard input if path is "-".
func (f *sessionFlags) readInput(ctx context.Context, env *environment, path string, maxBytes int64) ([]byte, error) {
	_, _ = f.recordUnknownCommits() // runInSession reports the error, after those of the input.
	source, name := env.Stdin, "standard input"
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, withExitCode(exitUsage, err)
		}
		defer file.Close()
		source, name = file, path
	}
	// A read of a terminal or pipe cannot be interrupted, but the first signal must end the command.
	var content []byte
	result := make(chan error, 1)
	go func() {
		var err error
		content, err = io.ReadAll(io.LimitReader(source, maxBytes+1))
		result <- err
	}()
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("read %s: %w", name, ctx.Err())
	case err := <-result:
		if err == nil && int64(len(content)) > maxBytes {
			err = fmt.Errorf("size of %s exceeds the limit of %d bytes", name, maxBytes)
		}
		return content, withExitCode(exitUsage, err)
	}
}
