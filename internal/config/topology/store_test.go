package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoreSection(t *testing.T) {
	base, err := NewConfig(2, time.Minute, []string{"a:1", "b:1", "c:1"}, nil).Encode()
	require.NoError(t, err)
	for section, expectedError := range map[string]string{
		`{kind: postgres, prefix: p, servers: ["postgres://u@h/d", "postgresql://u@a:1,b:2/d"]}`: "",
		`{kind: etcd, prefix: p, servers: ["etcds://a:1,b:1"]}`:                                  "",
		`{kind: custom}`:          "",
		`{kind: mysql}`:           `store.kind "mysql"`,
		`{kind: etcd, prefix: p}`: "store.servers has 0 servers",
		`{kind: etcd, prefix: a/b, servers: ["etcd://a"]}`:                          `store.prefix "a/b"`,
		`{kind: etcd, prefix: p, servers: ["postgres://u:secret@h"]}`:               "store.servers[0] does not begin with etcd://",
		`{kind: postgres, prefix: p, servers: ["postgres://u:secret@h"]}`:           "store.servers[0] contains a password",
		`{kind: postgres, prefix: p, servers: ["postgres://h?sslpassword=secret"]}`: "store.servers[0] contains a password",
		`{kind: postgres, prefix: p, servers: "postgres://u:secret@h"}`:             "cannot unmarshal",
		`{kind: postgres, prefix: p, password: secret}`:                             "field password not found",
	} {
		_, err := Parse([]byte(string(base) + "store: " + section))
		if expectedError == "" {
			require.NoError(t, err, section)
			continue
		}
		require.ErrorContains(t, err, expectedError)
		require.NotContains(t, err.Error(), "secret")
	}
}
