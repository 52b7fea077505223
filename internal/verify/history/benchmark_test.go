package history

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// trafficOptions describe a correct history at 300,000 transactions a second, half of them commits.
type trafficOptions struct {
	memberCount int
	// One in listPeriod transactions reads or changes a member of the list.
	listPeriod int
}

// trafficGenerator keeps only the newest state, so it can produce tens of millions of events.
type trafficGenerator struct {
	trafficOptions
	random      *rand.Rand
	cards       []Read
	members     []Entry
	list        Read
	lastVersion uint64
}

func newTrafficGenerator(options trafficOptions) *trafficGenerator {
	g := &trafficGenerator{trafficOptions: options, random: rand.New(rand.NewPCG(1, 5)), list: Read{Key: "acl/7"}}
	for index := range 1_200_000 {
		g.cards = append(g.cards, Read{Key: fmt.Sprint("card/", index)})
	}
	for index := range options.memberCount {
		g.members = append(g.members, Entry{Name: fmt.Sprint("user/", index)})
	}
	return g
}

func (g *trafficGenerator) fillEvent(event *Event, number int) {
	event.Reset()
	now := time.Second + time.Duration(number)*time.Second/300_000
	event.Kind, event.Outcome, event.Session = KindRead, OutcomeOK, 1+g.random.Uint64N(10_000)
	event.Invoke, event.Return = now-time.Duration(g.random.IntN(5e6)), now+time.Duration(g.random.IntN(5e6))
	if number%100 == 0 {
		event.Kind, event.Source = KindHandOff, Mark{Session: 1 + g.random.Uint64N(10_000), Time: event.Invoke}
		return
	}
	if g.random.IntN(2) == 0 {
		g.lastVersion += 1 << 30
		event.Kind, event.ID, event.Version = KindCommit, makeID(number), g.lastVersion
	}
	for range 2 + g.random.IntN(8) {
		card := &g.cards[int(math.Pow(g.random.Float64(), 3)*float64(len(g.cards)))]
		if event.Kind == KindRead {
			event.Reads = append(event.Reads, *card)
			continue
		}
		card.Exists, card.Version, card.Value = true, event.Version, Hash(g.random.Uint64()|1)
		event.Writes = append(event.Writes, Write{Kind: Put, Key: card.Key, Value: card.Value})
	}
	if g.random.IntN(g.listPeriod) == 0 {
		g.addListAccess(event)
	}
}

func (g *trafficGenerator) addListAccess(event *Event) {
	index := g.random.IntN(len(g.members))
	member := &g.members[index]
	if event.Kind == KindRead {
		read := g.list
		if g.random.IntN(100) > 0 {
			read.Selection, read.Entries = SelectNames, g.members[index:index+1]
		}
		event.Reads = append(event.Reads, read)
		return
	}
	write := Write{Kind: DeleteField, Key: g.list.Key, Name: member.Name}
	if member.Field == 0 {
		write.Kind, write.Value = SetField, Hash(g.random.Uint64()|1)
	}
	g.list.Digest -= member.computeDigest()
	member.Field = write.Value
	g.list.Digest += member.computeDigest()
	g.list.Exists, g.list.Version, g.list.Value = true, event.Version, HashValue(nil)
	event.Writes = append(event.Writes, write)
}

// BenchmarkCheck checks one history of b.N events: run it with -benchtime 20000000x.
func BenchmarkCheck(b *testing.B) {
	for name, options := range map[string]trafficOptions{"boards": {1500, 30}, "hot-list": {100_000, 1}} {
		b.Run(name, func(b *testing.B) {
			var output bytes.Buffer
			var event Event
			generator, recorder := newTrafficGenerator(options), NewRecorder(&output, RecorderOptions{})
			for number := range b.N {
				generator.fillEvent(&event, number)
				recorder.Record(&event)
			}
			require.NoError(b, recorder.Close())
			b.ReportAllocs()
			b.ResetTimer()
			report, err := Check(b.Context(), File{Data: output.Bytes()})
			require.NoError(b, err)
			require.Empty(b, report.Violations)
			b.ReportMetric(float64(output.Len())/float64(b.N), "file-B/op")
		})
	}
}

// BenchmarkCheckTogether checks one history of b.N events on peers that share this process.
func BenchmarkCheckTogether(b *testing.B) {
	for _, peerCount := range []int{1, 4, 100} {
		b.Run(fmt.Sprint("peers=", peerCount), func(b *testing.B) {
			outputs, recorders, files := make([]bytes.Buffer, peerCount), make([]*Recorder, peerCount), make([]File, peerCount)
			for peer := range recorders {
				recorders[peer] = NewRecorder(&outputs[peer], RecorderOptions{Process: uint32(peer), ClockError: time.Millisecond, StartTime: testEpoch})
			}
			var event Event
			generator := newTrafficGenerator(trafficOptions{1500, 30})
			for number := range b.N {
				generator.fillEvent(&event, number)
				event.Source.Process = uint32(event.Source.Session) % uint32(peerCount)
				if event.Kind == KindHandOff && event.Source.Session > 100 { // Bounds the moves of a session, as the benchmark does.
					event.Source.Session = event.Session
					event.Source.Process = uint32(event.Session) % uint32(peerCount)
				}
				recorders[event.Session%uint64(peerCount)].Record(&event)
			}
			for peer, recorder := range recorders {
				require.NoError(b, recorder.Close())
				files[peer] = File{Data: outputs[peer].Bytes()}
			}
			b.ReportAllocs()
			b.ResetTimer()
			report, err := checkOnPeers(b, accessesPerPass, files)
			require.NoError(b, err)
			require.Empty(b, report.Violations)
		})
	}
}

// BenchmarkRecord excludes the hashing of values, the clock readings and the write system call.
func BenchmarkRecord(b *testing.B) {
	generator, events := newTrafficGenerator(trafficOptions{1500, 30}), make([]Event, 256)
	for number := range events {
		generator.fillEvent(&events[number], number)
	}
	recorder := NewRecorder(io.Discard, RecorderOptions{})
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterator *testing.PB) {
		for index := 0; iterator.Next(); index++ {
			recorder.Record(&events[index%len(events)])
		}
	})
}
