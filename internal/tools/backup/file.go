package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"jubilee.example/jubilee/internal/tools/objectstore"
)

// maxJSONBytes bounds a manifest.
const maxJSONBytes = 1 << 20

func openStore(ctx context.Context, location string) (objectstore.Store, error) {
	store, err := objectstore.Open(ctx, location)
	return store, markInvalidInput(err)
}

// markInvalidInput makes a non-nil err match ErrInvalidInput, unless the store has failed to answer.
func markInvalidInput(err error) error {
	if err == nil || errors.Is(err, objectstore.ErrRequestFailed) || errors.Is(err, ErrInvalidInput) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrInvalidInput, err)
}

// classifyOutputError marks the errors that are about the state of an output.
func classifyOutputError(err error) error {
	if errors.Is(err, objectstore.ErrLocked) || errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrInvalid) {
		return markInvalidInput(err)
	}
	return err
}

func openPartialFile(path string, offset int64) (*objectstore.PartialFile, error) {
	file, err := objectstore.OpenPartialFile(path, offset)
	return file, classifyOutputError(err)
}

// writeJSONFile replaces the file at path atomically.
func writeJSONFile(path string, value any) error {
	file, err := openPartialFile(path, 0)
	if err != nil {
		return err
	}
	defer file.Release()
	if err := json.NewEncoder(file).Encode(value); err != nil {
		return err
	}
	return file.Publish()
}

func readJSONFile(path string, value any) error {
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, value)
	}
	if err != nil {
		return fmt.Errorf("%w: read %s: %w", ErrInvalidInput, path, err)
	}
	return nil
}

func createJSONObject(ctx context.Context, store objectstore.Store, name string, value any) error {
	return store.CreateObject(ctx, name, func(output io.Writer) error { return json.NewEncoder(output).Encode(value) })
}

// createEmptyObject succeeds if name exists.
func createEmptyObject(ctx context.Context, store objectstore.Store, name string) error {
	return ignoreExisting(store.CreateObject(ctx, name, func(io.Writer) error { return nil }))
}

func readJSONObject(ctx context.Context, store objectstore.Store, name string, value any) error {
	content, err := readObjectRange(ctx, store, name, 0, maxJSONBytes)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("%w: read %s: %w", ErrInvalidInput, store.GetLocation(name), err)
	}
	return nil
}

// readObjectRange returns fewer than length bytes if the object ends first.
func readObjectRange(ctx context.Context, store objectstore.Store, name string, offset, length int64) ([]byte, error) {
	input, err := store.OpenRange(ctx, name, offset, length)
	if err != nil {
		return nil, markInvalidInput(err)
	}
	defer input.Close()
	content, err := io.ReadAll(input)
	return content, markInvalidInput(err)
}

// ignoreExisting returns nil if err only reports that another process has created the object.
func ignoreExisting(err error) error {
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// createUnlinkedFile returns a file in TMPDIR that ends with the process.
func createUnlinkedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "jubilee-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// mayExist reports false only if path is certainly absent.
func mayExist(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
