# Certificates: identity and validity

## Problem

Links must survive clocks that are a year wrong, nodes must be able to change address, and a node must know which
peer it is talking to. Ordinary certificates bind a host name and a short validity period, which defeats the first two.

## Options

1. `InsecureSkipVerify` with a custom `VerifyConnection` that checks the chain at a fixed time and compares a
   URI name. It permits expiry dates, but ignoring them makes them meaningless, and one mistake in the callback accepts every peer.
2. Standard verification (chosen). A storage certificate has the DNS name `storage-N.jubilee.invalid`, which the
   dialer sets as `ServerName` and nobody resolves. Validity runs from 1969 to 9999. There is no verification code
   of our own, and extended key usages stop a client certificate from acting as a server.

The test completes handshakes for three roles with the clock one year back, one year ahead, at the Unix epoch and 100 years
ahead. The cost is that nothing expires: rotation has to come from trusting two CAs for a while, which is not built.

Keys are ECDSA P-256 rather than Ed25519, because browsers do not accept Ed25519 server certificates and the same CA
signs the coordinators' certificate. Handshake cost was not measured.
