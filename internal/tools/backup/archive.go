package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

// ContinuousFormatVersion is the version of the format of a continuous backup, whose blocks are compressed. It shares
// its numbers with FormatVersion. docs/internals/protocol/continuous-backup.md describes the objects.
const ContinuousFormatVersion = 4

const (
	continuousManifestName = "continuous.json"
	intervalsDirectory     = "intervals/"
	basesDirectory         = "bases/"
	pointsDirectory        = "points/"
	numberFormat           = "%010d"
	pointTimeLayout        = "20060102T150405.000Z"
	baseStartSuffix        = ".started"
	baseOutcomeSuffix      = ".outcome"
	// archiveConcurrency bounds the small requests of one step.
	archiveConcurrency = 64
)

type continuousManifest struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	ShardCount    int    `json:"shard_count"`
	// BackupID is random.
	BackupID string `json:"backup_id"`
	FeedID   uint64 `json:"feed_id,string"`
}

// archive names, reads and creates the objects of one continuous backup. It is safe for concurrent use.
type archive struct {
	continuousManifest
	store objectstore.Store
}

func openArchive(ctx context.Context, store objectstore.Store) (*archive, error) {
	manifest, _, err := readManifest(ctx, store)
	if err != nil {
		return nil, err
	}
	a := &archive{manifest, store}
	switch location := store.GetLocation(continuousManifestName); {
	case a.FormatVersion != ContinuousFormatVersion:
		return nil, fmt.Errorf("%w: %s: format version %d is not the supported version %d",
			ErrInvalidInput, location, a.FormatVersion, ContinuousFormatVersion)
	case a.ShardCount < 1 || a.ShardCount > hlc.MaxShardCount:
		return nil, fmt.Errorf("%w: %s: shard_count %d is outside 1 to %d", ErrInvalidInput, location, a.ShardCount, hlc.MaxShardCount)
	}
	return a, nil
}

// startChain binds blocks to the manifest, to their object and to their position in it.
func (a *archive) startChain(name string, position ...int) blockChain {
	seed := fmt.Appendf(nil, "jubilee continuous %d %q %d %q %d %q %d",
		a.FormatVersion, a.ClusterID, a.ShardCount, a.BackupID, a.FeedID, name, position)
	return blockChain{checksum: sha256.Sum256(seed), isCompressed: true}
}

// parseNumberedName returns the number of a name that has only that and suffix.
func parseNumberedName(name, suffix string) (number int, isValid bool) {
	_, err := fmt.Sscanf(name, numberFormat, &number)
	return number, err == nil && number > 0 && name == fmt.Sprintf(numberFormat, number)+suffix
}

func getIntervalDirectory(number int) string {
	return fmt.Sprintf(intervalsDirectory+numberFormat+"/", number)
}

func getBaseName(number int, suffix string) string {
	return fmt.Sprintf(basesDirectory+numberFormat, number) + suffix
}

func getMarkName(number int) string { return getIntervalDirectory(number) + "mark" }

// mark is a timestamp that was a barrier (B1). It ends the interval with its number.
type mark struct {
	Snapshot
	// The snapshot has every commit that was acknowledged before Time, and none that was submitted after AdvanceTime.
	AdvanceTime time.Time `json:"advance_time"`
	// HistoryIDs has that of each shard before the barrier.
	HistoryIDs []uint64 `json:"history_ids"`
	// Positions has that of each shard after the barrier. Release 0.5.0 stored none.
	Positions []shardPosition `json:"positions,omitempty"`
	// Witnesses has those of the snapshotReader. Release 0.5.0 stored none.
	Witnesses []uint32 `json:"witnesses,omitempty"`
	number    int
}

// createMark stores m in JSON as the first block, which idBlocks follow.
func (a *archive) createMark(ctx context.Context, m *mark, idBlocks []*record.ItemBlock) error {
	header, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return a.store.CreateObject(ctx, getMarkName(m.number), func(output io.Writer) error {
		chain := a.startChain(getMarkName(m.number))
		if err := chain.writeBlock(output, header); err != nil {
			return err
		}
		for _, block := range idBlocks {
			if err := chain.writeMessage(output, block); err != nil {
				return err
			}
		}
		return chain.writeBlock(output, nil)
	})
}

// readMark reads the IDs only if visitIDs is not nil.
func (a *archive) readMark(ctx context.Context, number int, visitIDs blockVisitor) (*mark, error) {
	name := getMarkName(number)
	object, err := a.store.OpenRange(ctx, name, 0, objectstore.ToEnd)
	if err != nil {
		return nil, markInvalidInput(err)
	}
	defer object.Close()
	m, chain, input := &mark{number: number}, a.startChain(name), bufio.NewReader(object)
	header, sizeBytes, err := chain.readBlock(input)
	if err == nil {
		err = json.Unmarshal(header, m)
	}
	if err == nil && (m.ShardCount != a.ShardCount || len(m.HistoryIDs) != a.ShardCount || m.Timestamp > hlc.MaxValid) {
		err = fmt.Errorf("it is not a mark of %d shards", a.ShardCount)
	}
	if err != nil {
		return nil, describeBlockError(a.store.GetLocation(name), 0, err)
	}
	if visitIDs != nil {
		err = chain.readItemBlocks(input, a.store.GetLocation(name), sizeBytes, visitIDs)
	}
	return m, err
}

// readMarkUnlessLost returns nil without an error if the mark is missing or damaged.
func (a *archive) readMarkUnlessLost(ctx context.Context, number int) (*mark, error) {
	m, err := a.readMark(ctx, number, nil)
	if errors.Is(err, ErrInvalidInput) {
		return nil, nil
	}
	return m, err
}

func (a *archive) getBaseFiles(m *mark) shardFiles {
	return shardFiles{store: a.store, directory: getBaseName(m.number, "/"), snapshot: m.Snapshot}
}

// baseOutcome is the content of the object that ends a base. The first one decides (B5).
type baseOutcome struct {
	IsComplete bool `json:"is_complete"`
}

// findLatestBase returns the highest number of a started base, or 0.
func (a *archive) findLatestBase(ctx context.Context) (number int, hasOutcome bool, err error) {
	names, err := a.store.ListDirectory(ctx, basesDirectory)
	for _, name := range names {
		if started, isValid := parseNumberedName(name, baseStartSuffix); isValid {
			number = max(number, started)
		}
	}
	return number, slices.Contains(names, strings.TrimPrefix(getBaseName(number, baseOutcomeSuffix), basesDirectory)), err
}

func (a *archive) readBaseOutcome(ctx context.Context, number int) (outcome baseOutcome, err error) {
	err = readJSONObject(ctx, a.store, getBaseName(number, baseOutcomeSuffix), &outcome)
	return outcome, err
}

// point states that base baseNumber and the logs after it give the state at mark number (B6). Its object is empty.
type point struct {
	number, baseNumber int
	// time is the AdvanceTime of the mark.
	time time.Time
}

func (p point) getName() string {
	return fmt.Sprintf(numberFormat+"-"+numberFormat+"-%s", p.number, p.baseNumber, p.time.UTC().Format(pointTimeLayout))
}

func parsePoint(name string) (p point, isValid bool) {
	var timeText string
	_, err := fmt.Sscanf(name, numberFormat+"-"+numberFormat+"-%s", &p.number, &p.baseNumber, &timeText)
	if err == nil {
		p.time, err = time.Parse(pointTimeLayout, timeText)
	}
	return p, err == nil && p.getName() == name && p.baseNumber > 0 && p.baseNumber <= p.number
}

// listPoints returns the restore points by ascending number.
func (a *archive) listPoints(ctx context.Context) (points []point, err error) {
	names, err := a.store.ListDirectory(ctx, pointsDirectory)
	for _, name := range names {
		if parsed, isValid := parsePoint(name); isValid {
			points = append(points, parsed)
		}
	}
	return points, err
}

// findLatestPoint returns the zero value if there is none.
func (a *archive) findLatestPoint(ctx context.Context) (point, error) {
	points, err := a.listPoints(ctx)
	if len(points) == 0 {
		return point{}, err
	}
	return points[len(points)-1], err
}

// logName names the changes of some shards in one interval. With isGap, it states that the feed does not have them (B3).
type logName struct {
	ShardRange
	isGap bool
}

func (n logName) formatName() string {
	if n.isGap {
		return fmt.Sprintf("shards-%04d-%04d.gap", n.First, n.Last)
	}
	return fmt.Sprintf("shards-%04d-%04d.log", n.First, n.Last)
}

func parseLogName(name string, shardCount int) (n logName, isValid bool) {
	_, err := fmt.Sscanf(name, "shards-%d-%d", &n.First, &n.Last)
	n.isGap = strings.HasSuffix(name, ".gap")
	return n, err == nil && n.formatName() == name && n.checkBounds(shardCount) == nil
}

// coverage has an element for each shard: a log of one interval with that shard, or else a gap, or else nil.
type coverage []*logName

func (a *archive) readCoverage(ctx context.Context, number int) (coverage, error) {
	names, err := a.store.ListDirectory(ctx, getIntervalDirectory(number))
	covered := make(coverage, a.ShardCount)
	for _, name := range names {
		parsed, isValid := parseLogName(name, a.ShardCount)
		for shard := parsed.First; isValid && shard <= parsed.Last; shard++ {
			if covered[shard] == nil || covered[shard].isGap {
				covered[shard] = &parsed
			}
		}
	}
	return covered, err
}

// findMissingShard returns -1 if each shard has a log or a gap.
func (c coverage) findMissingShard() int { return slices.Index(c, nil) }

func (c coverage) hasGap() bool {
	return slices.ContainsFunc(c, func(name *logName) bool { return name != nil && name.isGap })
}
