package access

import (
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// Denial is what a credential may not do. The zero value denies nothing.
type Denial struct {
	// Action completes "may not", and Key, if the action has one, follows it.
	Action, Key string
}

// The actions of a Denial.
const (
	actionRead     = "read key"
	actionWrite    = "write key"
	actionWatch    = "watch key"
	actionList     = "read all keys with the prefix"
	actionInternal = "send this request"
)

func matchesAny(key string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// ProgressKeyPrefix begins the key of the progress item of an unfinished import or restore.
const ProgressKeyPrefix = record.ProgressKeyPrefix

// GetImportProgressPrefix returns the prefix of the progress items of the imports that use the credential credentialName.
func GetImportProgressPrefix(credentialName string) string {
	return ProgressKeyPrefix + "import/" + credentialName + "/"
}

func canWrite(credential *topologypb.Credential, key string) bool {
	//mutation:A3.importProgress replace GetImportProgressPrefix(credential.Name) => ProgressKeyPrefix
	return matchesAny(key, credential.WritePrefixes) || len(credential.WritePrefixes) > 0 && strings.HasPrefix(key, GetImportProgressPrefix(credential.Name))
}

// canRead also holds for a prefix if it holds for all its keys. A writer could learn a counter from the refusals of overflows.
func canRead(credential *topologypb.Credential, key string) bool {
	return matchesAny(key, credential.ReadPrefixes) || canWrite(credential, key)
}

func checkRead(credential *topologypb.Credential, action, key string) Denial {
	if canRead(credential, key) {
		return Denial{}
	}
	return Denial{action, key}
}

// CheckRequest returns the first part of request that credential does not permit (A3). It does not check registrations.
func CheckRequest(credential *topologypb.Credential, request *message.Message) Denial {
	//mutation:A3.restore false
	if request.TrafficClass == message.TrafficClass_RESTORE {
		return Denial{Action: actionInternal}
	}
	switch body := request.Body.(type) {
	case *message.Message_Read:
		for _, selection := range body.Read.GetKeys() {
			//mutation:A3.read false
			if !canRead(credential, selection.GetKey()) {
				return Denial{actionRead, selection.GetKey()}
			}
		}
	case *message.Message_Prepare:
		return checkPrepare(credential, body.Prepare)
	case *message.Message_Feed:
		//mutation:A3.feed false
		//mutation:A3.feedBarrier false 2 of 2
		if body.Feed.GetFeedId() != 0 || body.Feed.GetBarrier() != nil {
			return checkRead(credential, actionList, body.Feed.KeyPrefix)
		}
	case *message.Message_KeyScan:
		//mutation:A3.keyScan replace body.KeyScan.GetKeyPrefix() => credential.ReadPrefixes[0]
		return checkRead(credential, actionList, body.KeyScan.GetKeyPrefix())
	case *message.Message_Snapshot:
		//mutation:A3.expireIDs false
		if body.Snapshot.GetFeedId() == 0 {
			return Denial{Action: actionInternal}
		}
		//mutation:A3.feedSnapshot replace body.Snapshot.KeyPrefix => credential.ReadPrefixes[0]
		return checkRead(credential, actionList, body.Snapshot.KeyPrefix)
	case *message.Message_Begin, *message.Message_Commit, *message.Message_Status, *message.Message_Resolve,
		*message.Message_Inheritance, *message.Message_Watch:
	default:
		//mutation:A3.otherBodies replace actionInternal => ""
		return Denial{Action: actionInternal}
	}
	return Denial{}
}

func checkPrepare(credential *topologypb.Credential, prepare *message.PrepareRequest) Denial {
	for _, key := range prepare.GetKeys() {
		//mutation:A3.write false 2 of 2
		if len(key.GetOperations()) > 0 && !canWrite(credential, key.Key) {
			return Denial{actionWrite, key.Key}
		}
		//mutation:A3.condition false
		if !canRead(credential, key.GetKey()) {
			return Denial{actionRead, key.GetKey()}
		}
	}
	return Denial{}
}

// RemoveDeniedRegistrations keeps the rest of request, which other watches share. The watch then fails at its first read.
func RemoveDeniedRegistrations(credential *topologypb.Credential, request *message.WatchRequest) (last Denial) {
	request.Added = slices.DeleteFunc(request.Added, func(registration *message.WatchRegistration) bool {
		denial := checkRead(credential, actionWatch, registration.GetSelection().GetKey())
		if denial.Action != "" {
			last = denial
		}
		//mutation:A3.watch replace denial.Action != "" => false
		return denial.Action != ""
	})
	return last
}
