package simulation

import (
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// enableReferences makes reads follow the names of fields to their keys (R8), beside the faults of another profile.
func enableReferences(s *scheduler, p *parameters) {
	choose(s, choose(s, profiles...).adjustParameters, favorInversions, favorInversions, favorSplitReads, enableTickets)(s, p)
	if !p.hasLastingPartition {
		p.keyCount, p.nameCount = len(entryNames), choose(s, 3, len(entryNames))
		p.referenceRate, p.maxNarrowKeys, p.entryRate = choose(s, 0.3, 0.8), choose(s, 0, 1, 2), max(p.entryRate, 0.7)
	}
}

// renameKeysAfterEntries gives the keys a common prefix, which is followed by one of entryNames.
func (s *simulation) renameKeysAfterEntries() {
	prefix := fmt.Sprintf("k%d/", s.random.IntN(1000))
	for index := range s.keys {
		s.keys[index] = prefix + entryNames[index]
	}
}

func (s *simulation) getKeyPrefix() string { return s.keys[0][:len(s.keys[0])-len(entryNames[0])] }

// drawReferences returns the indexes of the keys whose references read follows.
func (c *client) drawReferences(read *writer.Read, keys []*message.KeyRead) (indexes []int) {
	for index := range keys {
		if c.drawChance(c.referenceRate) && c.requireValid(read.FollowReferences(index, writer.Reference{Prefix: c.getKeyPrefix()})) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// collectReferences checks that the referenced keys are those of the returned fields, and returns their observations.
func (c *client) collectReferences(call callContext, indexes []int, read *writer.Read) (observations []observation) {
	if read.Err != nil {
		return nil
	}
	for _, index := range indexes {
		var expectedKeys []string
		for _, entry := range read.Result.States[index].Entries {
			if entry.HasField {
				expectedKeys = append(expectedKeys, c.getKeyPrefix()+entry.Name)
			}
		}
		references := read.Result.References[index]
		if !slices.Equal(references.Keys, expectedKeys) {
			c.reportViolation("references", "%s: a read returns the referenced keys %v, expected %v", c.name, references.Keys, expectedKeys)
		}
		for offset, key := range references.Keys {
			observations = append(observations, observation{
				callContext: call, key: key, read: &message.KeyRead{Key: key}, state: convertKeyState(references.States[offset]), requiresVersion: true,
			})
		}
	}
	return observations
}
