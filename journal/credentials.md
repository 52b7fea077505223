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
ahead. The cost is that nothing expires: rotation has to come from trusting two CAs for a while.

Keys are ECDSA P-256 rather than Ed25519, because browsers do not accept Ed25519 server certificates and the same CA
signs the coordinators' certificate. Handshake cost was not measured.

## Rotation

Without expiry, a leaked key stayed valid for the life of the cluster.

1. Leaf certificates plus a revocation list. Not built: the list has to reach every process anyway, and a leaked CA key still needs the second option.
2. Replace the CA and every certificate in three steps: trust both, present the new, trust the new (chosen). One procedure covers every leak. A
   test completes handshakes between all 16 pairs of steps: exactly the equal and adjacent ones succeed.

Processes poll their files every 400 ms and load a change once two polls agree, so that they do not act on a copy in progress. SIGHUP was rejected,
because a library cannot take its application's signals. The API token and the session token key use the same three steps, with the accepted
secrets in a second file: `api-token` stays one line for `$(cat api-token)`, and each step changes one file.

TLS checks a certificate only during the handshake, so each connection is verified again after a reload. The authority key ID is not enough for that,
since the holder of the old CA key can write any ID into a certificate. A process whose own certificate changed closes each connection with
probability 1/4 per poll, so that it does not look dead to all its peers at once. A handover to a second connection before the close would avoid the
retransmissions, and was not built.

Measured with `bench --workload boards --rate 2000` on three nodes with credentials of the first release, each process with its own directory, on a
heavily loaded machine: two rotations in 19 s, 72,000 checked transactions, none failed, and every Raft term stayed 1. The commit p99 per second was
13 to 38 ms before; during the rotations it was 12 to 74 ms, except for two seconds with 169 and 209 ms.
