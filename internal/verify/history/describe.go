package history

import (
	"fmt"
	"slices"
	"strings"

	"github.com/google/uuid"
)

// maxDescribedElements bounds each list in the text of a violation.
const maxDescribedElements = 4

// buildViolation describes events, with only their elements on keys unless that is nil.
func (c *checker) buildViolation(guarantee Guarantee, summary string, keys []string, events ...eventIndex) Violation {
	violation := Violation{Guarantee: guarantee, Summary: summary}
	for index, event := range events {
		if event != noEvent && !slices.Contains(events[:index], event) {
			violation.Evidence = append(violation.Evidence, c.describeEvent(event, keys...))
		}
	}
	return violation
}

func (c *checker) deferViolation(guarantee Guarantee, summary string, events ...eventIndex) func() Violation {
	return func() Violation { return c.buildViolation(guarantee, summary, nil, events...) }
}

var (
	kindNames    = [...]string{KindRead: "read", KindCommit: "commit", KindPreload: "preload", KindSettle: "settle", KindHandOff: "hand-off"}
	outcomeNames = [...]string{
		OutcomeUnknown: "unknown", OutcomeOK: "ok", OutcomeAborted: "aborted",
		OutcomeFailedCondition: "failed condition", OutcomeRefused: "refused",
	}
)

func (c *checker) describeEvent(index eventIndex, keys ...string) string {
	event, process := c.decodeEvent(index)
	text := fmt.Sprintf("[%v, %v] process %d session %d: %s", event.Invoke, event.Return, process, event.Session, kindNames[event.Kind])
	if event.Kind == KindHandOff {
		return fmt.Sprintf("%s from process %d session %d at %v", text, event.Source.Process, event.Source.Session, event.Source.Time)
	}
	if event.ID != uuid.Nil {
		text += " " + event.ID.String()
	}
	elements := slices.Concat(
		describeElements(event.Conditions, keys, func(c *Condition) (string, string) { return c.Key, "if " + c.formatText() }),
		describeElements(event.Reads, keys, func(r *Read) (string, string) { return r.Key, r.formatText() }),
		describeElements(event.Writes, keys, func(w *Write) (string, string) { return w.Key, w.formatText() }))
	if len(elements) > 0 {
		text += " {" + strings.Join(elements, "; ") + "}"
	}
	text += " -> " + outcomeNames[event.Outcome]
	if event.Outcome == OutcomeOK && event.Version != 0 {
		text += fmt.Sprintf(", version %d", event.Version)
	} else if version := c.rows[index].version; version != 0 {
		text += fmt.Sprintf(" (the ID committed with version %d)", version)
	}
	return text
}

func describeElements[T any](list []T, keys []string, describe func(*T) (key, text string)) (texts []string) {
	for index := range list {
		if key, text := describe(&list[index]); keys == nil || slices.Contains(keys, key) {
			texts = append(texts, text)
		}
	}
	if len(texts) > maxDescribedElements {
		return append(texts[:maxDescribedElements], fmt.Sprintf("%d more", len(texts)-maxDescribedElements))
	}
	return texts
}

// String abbreviates h to its high 32 bits.
func (h Hash) String() string { return fmt.Sprintf("#%08x", uint64(h)>>32) }

func (k *constraint) String() string {
	switch k.kind {
	case accessRead:
		return k.read.formatText()
	case accessFalseCondition:
		return fmt.Sprintf("the condition that %s failed", k.condition.formatText())
	default:
		return fmt.Sprintf("the condition that %s held", k.condition.formatText())
	}
}

func (w *Write) formatText() string {
	switch w.Kind {
	case Put:
		return fmt.Sprintf("put %q = %v", w.Key, w.Value)
	case Delete:
		return fmt.Sprintf("delete %q", w.Key)
	case SetField:
		return fmt.Sprintf("set %q[%q] = %v", w.Key, w.Name, w.Value)
	case DeleteField:
		return fmt.Sprintf("delete %q[%q]", w.Key, w.Name)
	default:
		return fmt.Sprintf("add %d to %q[%q]", w.Delta, w.Key, w.Name)
	}
}

func (c *Condition) formatText() string {
	switch c.Kind {
	case VersionEquals:
		return fmt.Sprintf("%q has version %d", c.Key, c.Version)
	case KeyExists:
		return fmt.Sprintf("%q exists", c.Key)
	case KeyAbsent:
		return fmt.Sprintf("%q is absent", c.Key)
	case FieldEquals:
		return fmt.Sprintf("%q[%q] = %v", c.Key, c.Name, c.Value)
	case FieldExists:
		return fmt.Sprintf("%q[%q] exists", c.Key, c.Name)
	default:
		return fmt.Sprintf("%q[%q] is absent", c.Key, c.Name)
	}
}

func (r *Read) formatText() string {
	parts := describeElements(r.Entries, nil, func(e *Entry) (string, string) { return "", e.formatText() })
	switch {
	case r.Selection == SelectRange:
		parts = append(parts, fmt.Sprintf("page after %q, has more: %t", r.StartAfter, r.HasMore))
	case r.Selection == SelectAll && r.Exists:
		parts = append(parts, fmt.Sprintf("value %v", r.Value))
	}
	if r.Digest != 0 {
		parts = append(parts, fmt.Sprintf("entries %v", Hash(r.Digest)))
	}
	if !r.Exists {
		parts = append(parts, "item absent")
	}
	if r.Version != 0 {
		parts = append(parts, fmt.Sprintf("version %d", r.Version))
	}
	return fmt.Sprintf("%q was read as (%s)", r.Key, strings.Join(parts, ", "))
}

func (e *Entry) formatText() string {
	var values []string
	if e.Field != 0 {
		values = append(values, e.Field.String())
	}
	if e.HasCounter {
		values = append(values, fmt.Sprint("counter ", e.Counter))
	}
	if len(values) == 0 {
		return fmt.Sprintf("%q absent", e.Name)
	}
	return fmt.Sprintf("%q = %s", e.Name, strings.Join(values, " and "))
}
