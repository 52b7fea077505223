package writer

import "fmt"

// unbudgetedReplyBytes is the part of each read's replies that does not count, so that ordinary reads
// do not touch the shared counter.
const unbudgetedReplyBytes = 64 << 10

// setReplyBytes records the size of the replies that the read holds. It fails if an increase exceeds the budget.
func (r *Read) setReplyBytes(replyBytes int) error {
	increase := int64(max(replyBytes, unbudgetedReplyBytes) - max(r.replyBytes, unbudgetedReplyBytes))
	r.replyBytes = replyBytes
	if increase == 0 {
		return nil
	}
	budget := r.writer.config.ReplyBudget
	if budget.AddBytes(increase) > budget.GetMaxBytes() && increase > 0 {
		return fmt.Errorf("%w: the replies of the client's reads in progress exceed %d bytes", ErrOverloaded, budget.GetMaxBytes())
	}
	return nil
}
