package token

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCodecsThatShareThePoolKeepTheirSecrets(t *testing.T) {
	first, second := NewCodec([]byte("first secret"), "cluster"), NewCodec([]byte("second secret"), "cluster")
	for range 4 {
		text := first.Format(1)
		_, err := second.Parse(text)
		require.Error(t, err)
		_, err = first.Parse(text)
		require.NoError(t, err)
	}
}
