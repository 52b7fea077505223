package postgres

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

var (
	errUnsupportedParameter = errors.New("it is not supported")

	tlsVersions = map[string]uint16{"tlsv1": tls.VersionTLS10, "tlsv1.1": tls.VersionTLS11, "tlsv1.2": tls.VersionTLS12, "tlsv1.3": tls.VersionTLS13}
)

// applyClientParameters implements the parameters of libpq that pgx would send to the server as settings,
// and returns the dialer that they describe. An error quotes no value, since some are secrets.
func applyClientParameters(config *pgconn.Config) (*net.Dialer, error) {
	dialer := &net.Dialer{KeepAlive: -1, KeepAliveConfig: net.KeepAliveConfig{Enable: true}}
	for _, name := range slices.Sorted(maps.Keys(config.RuntimeParams)) {
		var err error
		switch value := config.RuntimeParams[name]; name {
		case "keepalives", "keepalives_idle", "keepalives_interval", "keepalives_count":
			err = setKeepAlive(&dialer.KeepAliveConfig, name, value)
		case "ssl_min_protocol_version", "ssl_max_protocol_version":
			err = setTLSVersion(config, name, value)
		case "hostaddr":
			err = setHostAddresses(config, value)
		case "fallback_application_name":
			if config.RuntimeParams["application_name"] == "" {
				config.RuntimeParams["application_name"] = value
			}
		case "load_balance_hosts", "client_encoding", "sslcompression", "gsslib", "gssdelegation":
			// They have no effect: one host is the primary, the data is binary, and there is no compression or GSSAPI.
		case "gssencmode":
			if value != "disable" && value != "prefer" {
				err = errors.New("only disable and prefer are supported; encrypt with sslmode")
			}
		case "sslcrl", "sslcrldir", "sslkeylogfile", "requirepeer", "replication", "scram_client_key", "scram_server_key",
			"oauth_issuer", "oauth_client_id", "oauth_client_secret", "oauth_scope":
			err = errUnsupportedParameter // Ignoring one would drop a security check.
		default:
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("URL parameter %s: %w", name, err)
		}
		delete(config.RuntimeParams, name)
	}
	return dialer, nil
}

func setKeepAlive(config *net.KeepAliveConfig, name, value string) error {
	number, err := strconv.ParseUint(value, 10, 31)
	if err != nil {
		return errors.New("expected a non-negative integer")
	}
	switch name {
	case "keepalives":
		config.Enable = number != 0
	case "keepalives_idle":
		config.Idle = time.Duration(number) * time.Second
	case "keepalives_interval":
		config.Interval = time.Duration(number) * time.Second
	case "keepalives_count":
		config.Count = int(number)
	}
	return nil
}

// listTargets returns one element per host, or two if sslmode allows both TLS and plain text.
func listTargets(config *pgconn.Config) []*pgconn.FallbackConfig {
	return append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...)
}

func listHosts(config *pgconn.Config) []*pgconn.FallbackConfig {
	return slices.CompactFunc(listTargets(config), func(a, b *pgconn.FallbackConfig) bool { return a.Host == b.Host && a.Port == b.Port })
}

func setTLSVersion(config *pgconn.Config, name, value string) error {
	version, isKnown := tlsVersions[strings.ToLower(value)]
	if !isKnown {
		return errors.New("expected TLSv1, TLSv1.1, TLSv1.2 or TLSv1.3")
	}
	for _, target := range listTargets(config) {
		switch {
		case target.TLSConfig == nil:
		case name == "ssl_min_protocol_version":
			target.TLSConfig.MinVersion = version
		default:
			target.TLSConfig.MaxVersion = version
		}
	}
	return nil
}

// setHostAddresses replaces name resolution by the addresses in value. Certificates are still verified against the names.
func setHostAddresses(config *pgconn.Config, value string) error {
	targets := listHosts(config)
	addresses, addressesByHost := strings.Split(value, ","), map[string][]string{}
	for index, address := range addresses {
		if _, err := netip.ParseAddr(address); err != nil || len(addresses) != len(targets) || strings.HasPrefix(targets[index].Host, "/") {
			return errors.New("expected one IP address for each host name of the URL")
		}
		addressesByHost[targets[index].Host] = append(addressesByHost[targets[index].Host], address)
	}
	config.LookupFunc = func(_ context.Context, host string) ([]string, error) { return addressesByHost[host], nil }
	return nil
}
