package item

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

func TestPagesInBothDirectionsEqualASortedList(t *testing.T) {
	random, candidates := rand.New(rand.NewPCG(1, 2)), []string{"\x00", "a", "a\x00", "aa", "ab", "b", "bé", "é"}
	for range 2000 {
		page := Page{StartAfter: append(candidates, "")[random.IntN(len(candidates)+1)], Limit: 1 + random.IntN(4), IsDescending: random.IntN(2) == 0}
		stored, laterNames := &Item{}, []string{}
		for _, name := range candidates {
			if random.IntN(3) == 0 {
				continue
			}
			stored.SetEntry(&record.Entry{Name: name, HasField: true})
			if page.StartAfter == "" || page.IsDescending && name < page.StartAfter || !page.IsDescending && name > page.StartAfter {
				laterNames = append(laterNames, name)
			}
		}
		entries, nextName := stored.ListPage(page)
		if page.IsDescending {
			slices.Reverse(laterNames)
			slices.Reverse(entries)
		}
		require.Len(t, entries, min(page.Limit, len(laterNames)), "%+v", page)
		footprint := page.GetFootprint(nextName)
		for index, entry := range entries {
			require.Equal(t, laterNames[index], entry.Name, "%+v", page)
			require.True(t, footprint.Contains(entry.Name), "%+v", page)
		}
		require.Equal(t, append(laterNames, "")[len(entries)], nextName, "%+v", page)
		require.True(t, nextName == "" || footprint.Contains(nextName), "%+v", page)
	}
}
