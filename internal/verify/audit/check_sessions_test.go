package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/router"
)

func TestCheckerPermitsLostHistoryOnlyForSessionsFromBeforeAnAcceptedLoss(t *testing.T) {
	lostHistory := fmt.Sprintf("invalid_argument: %v: %v: shard 2", jubilee.ErrInvalidToken, router.ErrHistoryLost)
	for name, test := range map[string]struct {
		// events has a for an acceptance, t for a call that returns the token, s for the start of the refused call, and e for its end.
		events, message string
		isPermitted     bool
	}{
		"token from before":           {"tase", lostHistory, true},
		"call from before":            {"sae", lostHistory, true},
		"token between two losses":    {"atase", lostHistory, true},
		"no acceptance":               {"tse", lostHistory, false},
		"refusal before":              {"tsea", lostHistory, false},
		"token from after":            {"atse", lostHistory, false},
		"no token":                    {"ase", lostHistory, false},
		"refusal between two losses":  {"atsea", lostHistory, false},
		"other error about the token": {"tase", fmt.Sprintf("invalid_argument: %v: wrong signature", jubilee.ErrInvalidToken), false},
	} {
		for _, method := range []string{methodWatch, methodRead, methodCommit, methodSettle} {
			t.Run(name+"/"+method, func(t *testing.T) {
				b := &historyBuilder{}
				load := &traffic{history: &b.history}
				var start sequence
				var parents []sequence
				for _, event := range test.events {
					switch event {
					case 'a':
						b.addLossAcceptance(b.getNextSequence())
					case 't':
						parents = append(parents, b.addCall(&call{Start: b.getNextSequence(), Method: methodRead, Result: resultRead}).Number)
					case 's':
						start = b.getNextSequence()
					case 'e':
						load.recordReply(start, &httpEndpoint{}, method, request{}, parents, reply{result: resultInvalid, Message: test.message})
					}
				}
				if test.isPermitted {
					require.Empty(t, b.getViolationKinds())
				} else {
					require.Equal(t, []string{"invalid-reply"}, b.getViolationKinds())
				}
			})
		}
	}
}
