package authorizer

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/protocol/message"
)

const searchID = 7

type fixture struct {
	*Authorizer
	hasComparedTable, hasLatestTable bool
	otherLeader                      uint32
	log                              bytes.Buffer
}

func newFixture() *fixture {
	f := &fixture{hasComparedTable: true, hasLatestTable: true}
	f.Authorizer = New(Config{
		GetOtherLeader:   func(uint32) uint32 { return f.otherLeader },
		HasComparedTable: func(uint32) bool { return f.hasComparedTable }, HasLatestTable: func() bool { return f.hasLatestTable },
		Logger: slog.New(slog.NewTextHandler(&f.log, nil)),
	}, []*topologypb.Credential{{Id: searchID, Name: "search", ReadPrefixes: []string{"card/"}}})
	return f
}

func newRead(credentialID uint64, key string) *message.Message {
	return &message.Message{CredentialId: credentialID, Body: &message.Message_Read{Read: &message.ReadRequest{Keys: []*message.KeyRead{{Key: key}}}}}
}

// authorizeRead returns "permitted", "dropped", or the detail of the refusal.
func (f *fixture) authorizeRead(credentialID uint64, key string) string {
	switch isPermitted, refusal := f.AuthorizeRequest(newRead(credentialID, key)); {
	case isPermitted:
		return "permitted"
	case refusal == nil:
		return "dropped"
	default:
		return refusal.GetFailure().Detail
	}
}

func TestOutdatedTableDecidesNoRequestOfAService(t *testing.T) {
	f := newFixture()
	getResults := func() []string {
		return []string{f.authorizeRead(0, "card/1"), f.authorizeRead(searchID, "card/1"), f.authorizeRead(8, "card/1")}
	}
	require.Equal(t, []string{"permitted", "permitted", "credential 0000000000000008 is revoked"}, getResults())
	f.hasLatestTable = false
	require.Equal(t, []string{"permitted", "permitted", "dropped"}, getResults())
	f.hasComparedTable = false
	require.Equal(t, []string{"permitted", "dropped", "dropped"}, getResults())
	f.otherLeader = 2
	isPermitted, redirection := f.AuthorizeRequest(newRead(searchID, "card/1"))
	require.False(t, isPermitted)
	require.EqualValues(t, 2, redirection.GetFailure().GetOwnerNode())
}

func TestEveryDenialIsLoggedOrCounted(t *testing.T) {
	f := newFixture()
	for range maxLoggedDenials + 5 {
		require.Equal(t, "credential search may not read key", f.authorizeRead(searchID, "acl/7"))
	}
	f.closeWindow(window)
	f.authorizeRead(searchID, "acl/8")
	require.Equal(t, maxLoggedDenials, strings.Count(f.log.String(), `credential=search credential_id=0000000000000007 action="read key" key=acl/7`))
	require.Contains(t, f.log.String(), "credential=search count=5")
	require.Contains(t, f.log.String(), "key=acl/8")
}

func TestLoadIsReportedByCredentialAndKey(t *testing.T) {
	f := newFixture()
	for index := range 20_000 {
		f.authorizeRead(searchID, "card/hot")
		f.authorizeRead(0, fmt.Sprint("card/", index))
	}
	f.SetCredentials([]*topologypb.Credential{{Id: searchID, Name: "search"}}) // A new table keeps the counts.
	f.closeWindow(window)
	loads, hotKeys := f.GetLoad()
	require.Equal(t, "search", loads[2].Name)
	require.Equal(t, []uint64{20_000, 10_000}, []uint64{loads[2].Total.ReadKeys, loads[2].PerSecond.Requests})
	require.Len(t, hotKeys, 1)
	require.Equal(t, "card/hot search", hotKeys[0].Key+" "+hotKeys[0].Credential)
	require.InEpsilon(t, 10_000, hotKeys[0].ReadsPerSecond, 0.25) // That is nine standard deviations.

	f.closeWindow(window)
	loads, hotKeys = f.GetLoad()
	require.Zero(t, loads[2].PerSecond.Requests)
	require.Empty(t, hotKeys)
}

func BenchmarkAuthorizeRead(b *testing.B) {
	f, requests := newFixture(), make([]*message.Message, 1<<16)
	for _, id := range []uint64{0, searchID} {
		for index := range requests {
			requests[index] = newRead(id, fmt.Sprint("card/", index))
		}
		b.Run(fmt.Sprint("credential=", id), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				f.AuthorizeRequest(requests[index%len(requests)])
			}
		})
	}
}
