# Valid store URLs were refused

State: fixed.

Found by a model testing the connectors to outside stores. `init` refused a list of hosts with an IPv6 literal, and read
`?password=a+b` as `a b`.

`net/url` expects one host, and decodes `+` as a space, which libpq does not. Package `serverurl` now parses each host of the list by
itself, for the configuration and for the etcd adapter, and `+` stays a plus sign.

Tests: `TestURLsFollowTheRulesOfLibpq` in `internal/server/externalstore`, and `TestParseURL` in `kv/etcd`.
