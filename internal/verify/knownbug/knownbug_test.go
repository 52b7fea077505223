package knownbug

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// recordingTest counts the errors that a mark reports to its test.
type recordingTest struct {
	testing.TB
	errorCount int
}

func (r *recordingTest) Errorf(string, ...any) { r.errorCount++ }

func TestOnlyADeterministicCheckFailsByPassing(t *testing.T) {
	passingCheck := func(t require.TestingT) { require.Equal(t, 1, 1) }
	failingCheck := func(t require.TestingT) { assert.Equal(t, 1, 2) }
	abortingCheck := func(t require.TestingT) {
		require.Equal(t, 1, 2)
		panic("the check continued after FailNow")
	}
	for index, test := range []struct {
		check              func(require.TestingT)
		expectedErrorCount int
	}{
		{passingCheck, 1}, {failingCheck, 0}, {abortingCheck, 0},
	} {
		markedTest := &recordingTest{TB: t}
		ExpectFailure(markedTest, "example", test.check)
		assert.Equal(t, test.expectedErrorCount, markedTest.errorCount, "case %d", index)
	}
}

func TestOnlyTheStatedErrorIsExpected(t *testing.T) {
	for err, expectedErrorCount := range map[error]int{nil: 1, io.EOF: 0, io.ErrClosedPipe: 1} {
		markedTest := &recordingTest{TB: t}
		ExpectError(markedTest, "example", err, "EOF")
		assert.Equal(t, expectedErrorCount, markedTest.errorCount, "%v", err)
	}
}

func TestPanicIsNoExpectedFailure(t *testing.T) {
	require.PanicsWithValue(t, "setup error", func() {
		ExpectFailure(t, "example", func(require.TestingT) { panic("setup error") })
	})
}
