package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"
)

// accessesPerPass bounds the accesses whose keys one peer replays at a time, apart from hot keys.
const accessesPerPass = 3 << 20

// Peers connects the processes that check one history together.
type Peers interface {
	GetIndex() int
	GetCount() int
	// Exchange sends outgoing[i] to peer i, and returns what each peer sent in its matching call.
	Exchange(ctx context.Context, outgoing [][]byte) ([][]byte, error)
}

// CheckTogether is Check for a history whose files are spread over peers. Each passes its own files,
// and receives the report of the whole history. All events of one transaction ID must be at one peer.
//
// Each peer runs the stages of Check on its own events. Only the replay of keys moves: each key has
// an owner, which receives its accesses and returns the positions that they admit.
func CheckTogether(ctx context.Context, peers Peers, files ...File) (*Report, error) {
	return checkInPasses(ctx, peers, accessesPerPass, files)
}

// distributedChecker replaces the stages of a checker that need the events of other peers.
type distributedChecker struct {
	*checker
	peers           Peers
	accessesPerPass int
	// peersByProcess locates the files of each recording process.
	peersByProcess map[uint32]int
}

// peerInventory describes the files of one peer.
type peerInventory struct {
	Processes []uint32
	StartTime time.Time
}

func checkInPasses(ctx context.Context, peers Peers, accessesPerPass int, files []File) (*Report, error) {
	parsed, err := parseFiles(files)
	if err != nil {
		return nil, err
	}
	inventory := peerInventory{StartTime: parsed[0].options.StartTime}
	for _, file := range parsed {
		inventory.Processes = append(inventory.Processes, file.options.Process)
	}
	inventories, err := gatherValues(ctx, peers, inventory)
	if err != nil {
		return nil, err
	}
	d := &distributedChecker{peers: peers, accessesPerPass: accessesPerPass, peersByProcess: map[uint32]int{}}
	for peer, inventory := range inventories {
		for _, process := range inventory.Processes {
			if other, isUsed := d.peersByProcess[process]; isUsed {
				return nil, fmt.Errorf("check history: peers %d and %d both have a file of process %d", other, peer, process)
			}
			d.peersByProcess[process] = peer
		}
	}
	if d.checker, err = newFileChecker(parsed, inventories[0].StartTime, len(d.peersByProcess)); err != nil {
		return nil, err
	}
	d.hasRemoteKeys = true
	err = runStages(ctx, d.loadEvents, d.resolveOutcomes, d.requireLocalIDs, d.shuffleVersions, d.shuffleKeys,
		d.groupSessions, d.exchangeFloors, d.exchangeCauses, d.validateEvents, d.importEvidence)
	if err != nil {
		return nil, err
	}
	reports, err := gatherValues(ctx, peers, d.buildPartialReport())
	if err != nil {
		return nil, err
	}
	return mergeReports(reports), nil
}

// exchangeValues sends outgoing[i] to peer i, and returns the value from each peer.
func exchangeValues[T any](ctx context.Context, peers Peers, outgoing []T) ([]T, error) {
	messages := make([][]byte, len(outgoing))
	for peer := range outgoing {
		var buffer bytes.Buffer
		if err := gob.NewEncoder(&buffer).Encode(&outgoing[peer]); err != nil {
			return nil, fmt.Errorf("encode a message for peer %d: %w", peer, err)
		}
		messages[peer] = buffer.Bytes()
	}
	messages, err := peers.Exchange(ctx, messages)
	if err != nil {
		return nil, err
	}
	incoming := make([]T, len(messages))
	for peer, message := range messages {
		if err := gob.NewDecoder(bytes.NewReader(message)).Decode(&incoming[peer]); err != nil {
			return nil, fmt.Errorf("decode a message of peer %d: %w", peer, err)
		}
	}
	return incoming, nil
}

// gatherValues returns the value of every peer.
func gatherValues[T any](ctx context.Context, peers Peers, value T) ([]T, error) {
	return exchangeValues(ctx, peers, slices.Repeat([]T{value}, peers.GetCount()))
}

func (d *distributedChecker) getOwner(hash uint64) int {
	return int(mixBits(hash) % uint64(d.peers.GetCount()))
}

// requireLocalIDs fails if two peers name one ID, since each has resolved it from its own events alone.
func (d *distributedChecker) requireLocalIDs(ctx context.Context) error {
	outgoing := make([][]byte, d.peers.GetCount())
	addID := func(id uuid.UUID) {
		if owner := d.getOwner(xxhash.Sum64(id[:])); id != uuid.Nil {
			outgoing[owner] = append(outgoing[owner], id[:]...)
		}
	}
	for _, records := range d.ids.sorted {
		for _, record := range records {
			if addID(record.id); d.rows[record.event].hasAfter {
				event, _ := d.decodeEvent(record.event)
				for _, id := range event.After {
					addID(id)
				}
			}
		}
	}
	incoming, err := d.peers.Exchange(ctx, outgoing)
	peersByID := map[uuid.UUID]int32{}
	for peer, message := range incoming {
		for input := (decoder{data: message}); input.offset < len(message); {
			id := input.readID()
			if other, isUsed := peersByID[id]; isUsed && int(other) != peer {
				return fmt.Errorf("check history: peers %d and %d both have events of ID %s; pass their files to one peer", other, peer, id)
			}
			peersByID[id] = int32(peer)
		}
	}
	return err
}

// shuffleVersions finds the transactions whose version is also that of one at a peer with a lower index.
func (d *distributedChecker) shuffleVersions(ctx context.Context) error {
	outgoing := make([][]uint64, d.peers.GetCount())
	for _, records := range d.versions.sorted {
		for _, record := range records {
			owner := d.getOwner(record.version)
			outgoing[owner] = append(outgoing[owner], record.version)
		}
	}
	incoming, err := exchangeValues(ctx, d.peers, outgoing)
	if err != nil {
		return err
	}
	peersByVersion, duplicates := map[uint64]int32{}, make([]map[uint64]int32, len(incoming))
	for peer, versions := range incoming {
		duplicates[peer] = map[uint64]int32{}
		for _, version := range versions {
			if other, isUsed := peersByVersion[version]; !isUsed {
				peersByVersion[version] = int32(peer)
			} else if int(other) != peer {
				duplicates[peer][version] = other
			}
		}
	}
	duplicates, err = exchangeValues(ctx, d.peers, duplicates)
	for _, otherPeers := range duplicates {
		for version, other := range otherPeers {
			event := d.versions.findRecords(mixBits(version), versionRecord{version: version})[0].event
			d.addFinding(event, d.deferViolation(Serializability, fmt.Sprintf("%s; the other is at peer %d", sharedVersionSummary, other), event))
		}
	}
	return err
}

// exchangeFloors repeats propagateFloors until no hand-off between peers raises a floor. That takes
// one round for each move of the session that moves most often between peers.
func (d *distributedChecker) exchangeFloors(ctx context.Context) error {
	requests := make([][]Mark, d.peers.GetCount())
	for index := range d.rows {
		if d.rows[index].kind == KindHandOff {
			event, _ := d.decodeEvent(eventIndex(index))
			if peer, isKnown := d.peersByProcess[event.Source.Process]; isKnown && peer != d.peers.GetIndex() {
				requests[peer] = append(requests[peer], event.Source)
			}
		}
	}
	requests, err := exchangeValues(ctx, d.peers, requests)
	d.importedFloors = map[Mark]uint64{}
	for hasChanged := true; hasChanged && err == nil; {
		if err = d.propagateFloors(ctx); err == nil {
			hasChanged, err = d.importFloors(ctx, requests)
		}
	}
	return err
}

// importFloors answers requests, and reports whether any peer received a higher floor.
func (d *distributedChecker) importFloors(ctx context.Context, requests [][]Mark) (bool, error) {
	answers := make([]map[Mark]uint64, len(requests))
	for peer, marks := range requests {
		answers[peer] = map[Mark]uint64{}
		for _, mark := range marks {
			if session := d.progress[sessionKey{mark.Process, mark.Session}]; session != nil {
				answers[peer][mark] = session.getFloor(mark.Time).position
			}
		}
	}
	answers, err := exchangeValues(ctx, d.peers, answers)
	if err != nil {
		return false, err
	}
	hasChanged := false
	for _, floors := range answers {
		for mark, floor := range floors {
			if floor > d.importedFloors[mark] {
				d.importedFloors[mark], hasChanged = floor, true
			}
		}
	}
	changes, err := gatherValues(ctx, d.peers, hasChanged)
	return slices.Contains(changes, true), err
}

// exchangeCauses is propagateCauses with the dependent commits of every peer.
func (d *distributedChecker) exchangeCauses(ctx context.Context) error {
	return d.propagateCauses(ctx, func(commits []dependentCommit) ([]dependentCommit, error) {
		commitsByPeer, err := gatherValues(ctx, d.peers, commits)
		return slices.Concat(commitsByPeer...), err
	})
}

// importEvidence keeps the earliest findings of the whole history, and fetches every write of their
// keys, so that they are explained as in a check by one process.
func (d *distributedChecker) importEvidence(ctx context.Context) error {
	d.keepEarliestFindings()
	var starts []time.Duration
	for _, finding := range d.findings {
		starts = append(starts, d.rows[finding.event].start)
	}
	startsByPeer, err := gatherValues(ctx, d.peers, starts)
	if starts = slices.Sorted(slices.Values(slices.Concat(startsByPeer...))); len(starts) == 0 {
		return err
	}
	limit := starts[min(len(starts), MaxExplainedViolations)-1]
	d.findings = slices.DeleteFunc(d.findings, func(f finding) bool { return d.rows[f.event].start > limit })
	keys := map[string]bool{}
	for _, finding := range d.findings {
		event, _ := d.decodeEvent(finding.event)
		visitElements(event, func(key string, _ accessKind, _ int) { keys[key] = true })
	}
	keysByPeer, err := gatherValues(ctx, d.peers, slices.Collect(maps.Keys(keys)))
	if err != nil {
		return err
	}
	peersByKey := map[string][]int{}
	for peer, keys := range keysByPeer {
		for _, key := range keys {
			peersByKey[key] = append(peersByKey[key], peer)
		}
	}
	messages, _, err := d.sendProjections(ctx, true, func(_ *eventRow, key string, kind accessKind, peers []int) []int {
		if kind != accessWrite {
			return peers
		}
		return append(peers, peersByKey[key]...)
	})
	if err == nil {
		_, err = d.importProjections(ctx, messages)
	}
	return cmp.Or(err, d.accesses.processPartitions(ctx, func(int, []access) {}))
}
