# The manual's cluster served nothing with Debian's hosts file

State: fixed.

- **Found** by a model following the manual on three network namespaces: 0 of 15 shards served.
- **Cause.** That file maps the host's own name to 127.0.1.1, and a node bound its name.
- **Fix.** Without a configured listen address, a node or coordinator whose name resolves to loopback binds all interfaces if the name of a storage node does not. Such listeners always require TLS and credentials. A cluster of aliases of one machine stays on loopback.
- **Tests.** `TestHostNameThatIsLoopbackOnlyLocallyBindsAllInterfaces`.
