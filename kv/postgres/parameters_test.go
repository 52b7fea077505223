package postgres

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

const twoHostURL = "postgres://user@first.invalid,second.invalid/db?"

func TestClientParametersAreApplied(t *testing.T) {
	config, err := pgconn.ParseConfig(twoHostURL + "sslmode=prefer&hostaddr=127.0.0.1,::1&ssl_min_protocol_version=TLSv1.3" +
		"&keepalives_idle=30&keepalives_interval=4&keepalives_count=2&fallback_application_name=boards&search_path=other")
	require.NoError(t, err)
	dialer, err := applyClientParameters(config)
	require.NoError(t, err)
	require.Equal(t, net.KeepAliveConfig{Enable: true, Idle: 30 * time.Second, Interval: 4 * time.Second, Count: 2}, dialer.KeepAliveConfig)
	require.Equal(t, map[string]string{"application_name": "boards", "search_path": "other"}, config.RuntimeParams)
	require.EqualValues(t, tls.VersionTLS13, config.Fallbacks[1].TLSConfig.MinVersion)
	addresses, err := config.LookupFunc(t.Context(), "second.invalid")
	require.NoError(t, err)
	require.Equal(t, []string{"::1"}, addresses)
}

func TestInvalidClientParametersAreRefusedByName(t *testing.T) {
	for _, name := range []string{"hostaddr", "keepalives", "ssl_max_protocol_version", "gssencmode", "sslcrl", "oauth_client_secret"} {
		_, err := newServer(&Config{Servers: []Server{{URL: twoHostURL + name + "=hunter2"}}}, 0)
		require.ErrorIs(t, err, kv.ErrMisconfigured)
		require.ErrorContains(t, err, "URL parameter "+name)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func FuzzClientParameter(f *testing.F) {
	for _, name := range []string{"hostaddr", "keepalives_idle", "ssl_min_protocol_version"} {
		f.Add(name, "127.0.0.1,::1,::1")
	}
	f.Fuzz(func(t *testing.T, name, value string) {
		config, err := pgconn.ParseConfig(twoHostURL)
		require.NoError(t, err)
		config.RuntimeParams[name] = value
		if _, err := applyClientParameters(config); err != nil {
			require.ErrorContains(t, err, name)
		}
	})
}
