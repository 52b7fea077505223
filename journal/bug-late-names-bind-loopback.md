# Nodes that started before their peers' names resolved stayed on loopback

State: fixed.

- **Found** by a model testing the earlier fixes. No shard served.
- **Cause.** The [choice of the listen address](bug-own-host-name-binds-loopback.md) took a failed lookup for a local peer.
- **Fix.** It counts as remote.
- **Tests.** `TestHostNameThatIsLoopbackOnlyLocallyBindsAllInterfaces`.
