package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"jubilee.example/jubilee/internal/tools/objectstore"
)

// errBackupReplaced ends a continuous backup, whose location now holds another one.
var errBackupReplaced = fmt.Errorf("%w: the location holds another continuous backup than when this process started", ErrInvalidInput)

// getManifestCopyName names the copy of the manifest in a complete base. The manifest itself is the only object that
// gets older than the retention, so a lifecycle rule of the bucket may delete it.
func getManifestCopyName(baseNumber int) string {
	return getBaseName(baseNumber, "/"+continuousManifestName)
}

// isContinuousBackup takes the names at the root of a location.
func isContinuousBackup(names []string) bool {
	return slices.Contains(names, continuousManifestName) || slices.Contains(names, basesDirectory) && slices.Contains(names, pointsDirectory)
}

// readManifest returns the latest copy if the manifest is absent.
func readManifest(ctx context.Context, store objectstore.Store) (manifest continuousManifest, isCopy bool, err error) {
	err = readJSONObject(ctx, store, continuousManifestName, &manifest)
	if !errors.Is(err, fs.ErrNotExist) {
		return manifest, false, err
	}
	numbers, listErr := (&archive{store: store}).listNumbers(ctx, basesDirectory, baseOutcomeSuffix)
	if listErr != nil {
		return manifest, false, markInvalidInput(listErr)
	}
	for _, number := range slices.Backward(numbers) {
		if err := readJSONObject(ctx, store, getManifestCopyName(number), &manifest); !errors.Is(err, fs.ErrNotExist) {
			return manifest, true, err
		}
	}
	return manifest, false, err
}

// manifestGuard checks that a location still holds the backup of a running process (B9).
type manifestGuard struct {
	store    objectstore.Store
	expected continuousManifest
	logger   *slog.Logger
}

// checkManifest stores an absent manifest again if a base has its copy. Without either, the location is unavailable,
// as an unmounted volume is, and the error does not match ErrInvalidInput.
func (g manifestGuard) checkManifest(ctx context.Context) error {
	switch actual, isCopy, err := readManifest(ctx, g.store); {
	case isInaccessible(err):
		return fmt.Errorf("%w: %s is not accessible; check that its volume is mounted, and that the backup was not deleted",
			objectstore.ErrRequestFailed, g.store.GetLocation(continuousManifestName))
	case err != nil:
		return err
	//mutation:B9.otherBackup false
	case actual != g.expected:
		return fmt.Errorf("%s: %w", g.store.GetLocation(""), errBackupReplaced)
	case isCopy: // The copy suffices meanwhile, and the next check repeats a failed creation.
		err := createJSONObject(ctx, g.store, continuousManifestName, actual)
		if !errors.Is(err, fs.ErrExist) && !errors.Is(err, objectstore.ErrLocked) {
			g.logger.Warn("the manifest of the backup was deleted; storing it again", "location", g.store.GetLocation(continuousManifestName), "error", err)
		}
	}
	return nil
}
