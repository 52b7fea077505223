# Documented environment variables had no effect

State: fixed.

Found by a model testing upgrades with 0.5.0. `restore` with `JUBILEE_AS_OF` restored the latest point, and `JUBILEE_RETENTION` and `JUBILEE_REPLICA_COUNT` were ignored without a warning: 3 of 3 runs.

**Cause.** The manual named two flags without a variable, but 24 had none. The warning about unknown variables was silent if any other command had one of that name.

**Fix.** All but five flags read their variables. Refusing the variables would also have been safe, but the manual promises them.
The five are consents that must not stay set, or have a variable with another meaning. Their variables cause a warning, as do those of a continuous backup without `--continuous`.
Ignoring `JUBILEE_SHARDS` would make `export --from-data-dir` export too much, so that is refused.

**Cost.** A variable that was meant for another command now applies, as documented: `JUBILEE_RETENTION` and `JUBILEE_PREFIX` of `feed create`, `JUBILEE_REPLICA_COUNT` of `init`, and `JUBILEE_SHARD_RANGE` of `backup`.

**Tests.** `TestOnlyTheDocumentedFlagsLackAVariable` walks all commands, so a new exception fails it. `TestVariablesApplyOrAreReported` and `TestListFlagReplacesItsVariable`.
