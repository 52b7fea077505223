package memory

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The caches of such a node take a quarter of its budget, and the collector needs room beyond the live heap.
func TestWriteQueuesFitInTheBudgetOfA512MiBNode(t *testing.T) {
	const budgetBytes, itemBytes = 384 << 20, 1 << 10
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		pool, usedBytes := NewPool(budgetBytes), int64(0)
		for _, class := range random.Perm(int(classCount)) {
			quota := pool.GetQuota(Class(class))
			for ; !quota.IsFull(); usedBytes += itemBytes {
				quota.AddBytes(itemBytes)
			}
			require.GreaterOrEqual(t, quota.GetUsedBytes(), int64(budgetBytes/64), "class %d has its minimum", class)
		}
		require.InDelta(t, pool.GetCapacity(), usedBytes, float64(classCount*itemBytes))
		require.Less(t, usedBytes, int64(budgetBytes/2))
	}
}

func TestClassBorrowsWhatTheOthersHaveReturned(t *testing.T) {
	pool := NewPool(1 << 30)
	loads, messages := pool.GetQuota(Loads), pool.GetQuota(LargeMessages)
	require.EqualValues(t, 128<<20, messages.GetLimit())
	loads.AddBytes(80 << 20)
	require.EqualValues(t, 80<<20, messages.GetLimit())
	loads.AddBytes(1 << 30)
	require.EqualValues(t, 16<<20, messages.GetLimit())
	require.EqualValues(t, 32<<20, pool.GetQuota(SmallRequests).GetLimit())
	loads.AddBytes(-loads.GetUsedBytes())
	require.EqualValues(t, 128<<20, messages.GetLimit())
}

func TestFullQuotaAdmitsOwnersBelowAnEqualShare(t *testing.T) {
	quota := NewQuota(100)
	quota.AddBytes(99)
	require.False(t, quota.IsFullFor(99, 4))
	quota.AddBytes(1)
	require.True(t, quota.IsFullFor(25, 4))
	require.False(t, quota.IsFullFor(24, 4))
}

func TestBudgetFollowsTheMemoryLimit(t *testing.T) {
	require.EqualValues(t, 32<<20, NewPool(1<<30).GetQuota(SmallRequests).GetLimit())
	require.EqualValues(t, minQuotaBytes, NewPool(128<<20).GetQuota(SmallRequests).GetLimit())
}

func TestClosedAccountHoldsNothing(t *testing.T) {
	account := Account{Quota: NewQuota(100)}
	account.AddBytes(100)
	require.True(t, account.IsFull())
	account.Close()
	account.AddBytes(-40)
	require.Zero(t, account.GetUsedBytes())
}
