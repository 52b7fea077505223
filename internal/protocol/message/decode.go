package message

import (
	"google.golang.org/protobuf/encoding/protowire"

	"jubilee.example/jubilee/internal/protocol/record"
)

// The field numbers of the frequent bodies of a Message.
const (
	readField protowire.Number = iota + 4
	prepareField
	beginField
	commitField
	statusField
	resolveField
	readReplyField
	prepareReplyField
	outcomeField
	statusReplyField
)

// throttleReportsField is the only length-delimited field outside the body.
const throttleReportsField protowire.Number = 150

// Decode is UnmarshalVT with one allocation for the parts of a frequent message, including the first
// element of each list. An absent Attempt decodes as a zero one.
func Decode(payload []byte) (*Message, error) {
	m := allocateMessage(findBodyField(payload))
	return m, m.UnmarshalVT(payload)
}

// DecodeHeader decodes all but the body. It ignores the rest of a malformed payload.
func DecodeHeader(payload []byte) *Message {
	for m := (&Message{}); ; {
		_, wireType, length := protowire.ConsumeField(payload)
		if length < 0 || wireType != protowire.BytesType && m.UnmarshalVT(payload[:length]) != nil {
			return m
		}
		payload = payload[length:]
	}
}

// findBodyField returns the number of a length-delimited body, or 0.
func findBodyField(payload []byte) protowire.Number {
	for {
		number, wireType, length := protowire.ConsumeField(payload)
		if length < 0 {
			return 0
		}
		if wireType == protowire.BytesType && number != throttleReportsField {
			return number
		}
		payload = payload[length:]
	}
}

// envelope holds a Message, the wrapper of its oneof, the body, and the messages that the body refers to.
type envelope[Wrapper, Body, Parts any] struct {
	message Message
	wrapper Wrapper
	body    Body
	parts   Parts
}

// firstElement backs a repeated field while that has at most one element.
type firstElement[T any] struct {
	pointer [1]*T
	value   T
}

func (e *firstElement[T]) getEmptySlice() []*T {
	e.pointer[0] = &e.value
	return e.pointer[:0]
}

type prepareParts struct {
	attempt   record.AttemptRef
	key       firstElement[KeyPrepare]
	operation firstElement[record.Operation]
}

type statusParts struct {
	query   firstElement[StatusQuery]
	attempt record.AttemptRef
}

func allocateMessage(bodyField protowire.Number) *Message {
	switch bodyField {
	case readField:
		e := &envelope[Message_Read, ReadRequest, firstElement[KeyRead]]{}
		e.message.Body, e.wrapper.Read, e.body.Keys = &e.wrapper, &e.body, e.parts.getEmptySlice()
		return &e.message
	case prepareField:
		e := &envelope[Message_Prepare, PrepareRequest, prepareParts]{}
		e.message.Body, e.wrapper.Prepare, e.body.Attempt = &e.wrapper, &e.body, &e.parts.attempt
		e.body.Keys, e.parts.key.value.Operations = e.parts.key.getEmptySlice(), e.parts.operation.getEmptySlice()
		return &e.message
	case beginField:
		e := &envelope[Message_Begin, BeginRequest, record.AttemptRef]{}
		e.message.Body, e.wrapper.Begin, e.body.Attempt = &e.wrapper, &e.body, &e.parts
		return &e.message
	case commitField:
		e := &envelope[Message_Commit, CommitRequest, record.AttemptRef]{}
		e.message.Body, e.wrapper.Commit, e.body.Attempt = &e.wrapper, &e.body, &e.parts
		return &e.message
	case statusField:
		e := &envelope[Message_Status, StatusRequest, statusParts]{}
		e.message.Body, e.wrapper.Status = &e.wrapper, &e.body
		e.body.Queries, e.parts.query.value.Attempt = e.parts.query.getEmptySlice(), &e.parts.attempt
		return &e.message
	case resolveField:
		e := &envelope[Message_Resolve, Resolve, record.AttemptRef]{}
		e.message.Body, e.wrapper.Resolve, e.body.Attempt = &e.wrapper, &e.body, &e.parts
		return &e.message
	case readReplyField:
		e := &envelope[Message_ReadReply, ReadReply, firstElement[KeyState]]{}
		e.message.Body, e.wrapper.ReadReply, e.body.States = &e.wrapper, &e.body, e.parts.getEmptySlice()
		return &e.message
	case prepareReplyField:
		e := &envelope[Message_PrepareReply, PrepareReply, [0]byte]{}
		e.message.Body, e.wrapper.PrepareReply = &e.wrapper, &e.body
		return &e.message
	case outcomeField:
		e := &envelope[Message_Outcome, Outcome, [0]byte]{}
		e.message.Body, e.wrapper.Outcome = &e.wrapper, &e.body
		return &e.message
	case statusReplyField:
		e := &envelope[Message_StatusReply, StatusReply, firstElement[Outcome]]{}
		e.message.Body, e.wrapper.StatusReply, e.body.Outcomes = &e.wrapper, &e.body, e.parts.getEmptySlice()
		return &e.message
	}
	return &Message{}
}
