package credentials

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServiceCertificateNeedsACredentialID(t *testing.T) {
	parseSubject := func(serialNumber string) (Identity, error) {
		return parseIdentity(&x509.Certificate{Subject: pkix.Name{CommonName: "service-search", SerialNumber: serialNumber}})
	}
	identity, err := parseSubject("00000000000000ff")
	require.NoError(t, err)
	require.Equal(t, Identity{Role: RoleClient, ServiceName: "search", CredentialID: 255}, identity)
	for _, serialNumber := range []string{"", "0000000000000000", "x"} {
		_, err := parseSubject(serialNumber)
		require.ErrorContains(t, err, "expected a credential ID")
	}
}
