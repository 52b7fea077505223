package history

import (
	"context"
	"errors"
)

const infinity = 1<<64 - 1

// CheckFiles checks the history that the files at paths form together. An error means that there
// is no verdict; violations are in the Report.
func CheckFiles(ctx context.Context, paths ...string) (*Report, error) {
	return nil, errors.ErrUnsupported
}

// Check is CheckFiles for files in memory.
func Check(ctx context.Context, files ...File) (*Report, error) { return nil, errors.ErrUnsupported }

// ListWrittenKeys returns, sorted, every key that a submission in the files at paths writes.
func ListWrittenKeys(ctx context.Context, paths ...string) ([]string, error) {
	return nil, errors.ErrUnsupported
}
