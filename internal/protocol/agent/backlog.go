package agent

// MaxSmallItemBytes separates the two size classes of a Backlog.
const MaxSmallItemBytes = 64 << 10

// Backlog sums the sizes of small and of large items separately. One item may exceed the bound on a
// backlog, and must not cause the refusal of small ones.
type Backlog struct{ smallBytes, largeBytes int }

func (b *Backlog) selectSum(itemBytes int) *int {
	if itemBytes > MaxSmallItemBytes {
		return &b.largeBytes
	}
	return &b.smallBytes
}

// AddItem counts an item.
func (b *Backlog) AddItem(itemBytes int) { *b.selectSum(itemBytes) += itemBytes }

// RemoveItem undoes AddItem.
func (b *Backlog) RemoveItem(itemBytes int) { *b.selectSum(itemBytes) -= itemBytes }

// GetClassBytes returns the sum of the items in the size class of itemBytes.
func (b *Backlog) GetClassBytes(itemBytes int) int { return *b.selectSum(itemBytes) }
