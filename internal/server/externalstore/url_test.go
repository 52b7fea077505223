package externalstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestURLsFollowTheRulesOfLibpq(t *testing.T) {
	for server, expected := range map[string][2]string{
		"etcd://user:a%2Cb@[::1]:1,[::2]:2,[::3]":      {"etcd://user@[::1]:1,[::2]:2,[::3]", "a,b"},
		"postgres://user:a,b@db:1,[fe80::1%25eth0]/db": {"postgres://user@db:1,[fe80::1%25eth0]/db", "a,b"},
		"postgres://user@db1:1,db2/db":                 {"postgres://user@db1:1,db2/db", ""},
		"postgres://db/db?password=a+b&user=c+d%20e":   {"postgres://db/db?user=c%2Bd%20e", "a+b"},
		"postgres:///db?host=/run":                     {"postgres:///db?host=/run", ""},
	} {
		definition, err := ParseDefinition([]string{server}, "jubilee")
		require.NoError(t, err, server)
		require.Equal(t, expected, [2]string{definition.Servers[0], definition.passwords[0]})
	}
}
