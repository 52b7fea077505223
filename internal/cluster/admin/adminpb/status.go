// Package adminpb holds the messages of the admin channel.
package adminpb

import "google.golang.org/protobuf/encoding/protojson"

// jsonOptions print every field, with the names of the proto file.
var jsonOptions = protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}

// MarshalJSON implements json.Marshaler.
func (s *NodeStatus) MarshalJSON() ([]byte, error) { return jsonOptions.Marshal(s) }

// UnmarshalJSON implements json.Unmarshaler.
func (s *NodeStatus) UnmarshalJSON(data []byte) error { return protojson.Unmarshal(data, s) }

// MarshalJSON implements json.Marshaler.
func (s *KeyStatus) MarshalJSON() ([]byte, error) { return jsonOptions.Marshal(s) }

// IsVoting reports whether the replica has caught up and counts toward a quorum.
func (r *ReplicaStatus) IsVoting() bool { return r.GetRole() == "follower" || r.GetRole() == "leader" }
