package token

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
)

// retiredElements collects the elements of one token that have a retired key. A caller without keys exports those beside valid ones.
type retiredElements struct {
	// codec has the retired keys. It is nil before the first addElement.
	codec            *Codec
	timestamp        hlc.Timestamp
	hasUnknownCommit bool
}

// addElement returns errNotAuthentic unless a retired key of cluster has signed element.
func (r *retiredElements) addElement(cluster *Codec, element string) error {
	if cluster.ReadRetiredSecrets == nil {
		return errNotAuthentic
	}
	if r.codec == nil {
		r.codec = &Codec{clusterID: cluster.clusterID}
		r.codec.SetSecrets(cluster.ReadRetiredSecrets())
	}
	content, err := r.codec.ParseHistory(nil, element)
	r.timestamp, r.hasUnknownCommit = max(r.timestamp, content.Timestamp), r.hasUnknownCommit || len(content.UnknownIDs) > 0
	return err
}

// mergeInto returns the content of the token, given that of its valid elements. One of those must supersede the retired ones,
// which add no timestamp and no evidence. OmittedID replaces their unknown commits.
func (r *retiredElements) mergeInto(valid History, hasValidTimestamp bool) (History, error) {
	if r.codec != nil && (!hasValidTimestamp || r.timestamp > valid.Timestamp) {
		return History{}, errNotAuthentic
	}
	if r.hasUnknownCommit && !slices.Contains(valid.UnknownIDs, OmittedID) {
		valid.UnknownIDs = append(valid.UnknownIDs, OmittedID)
	}
	return valid, nil
}
