# An adapter without servers panicked on its first use

State: fixed.

A model found it by reading `adapter.New`: an empty `Servers` caused a division by zero in `Submit`. A negative concurrency
left requests unanswered, and a nil store or a negative shard count in `NewSingleKey` panicked.

`New` returns no error, and its signature is public. So every request of such a store now fails with `kv.ErrInvalidRequest`, which names
the field. `CreateCluster` and `Start` return that error.

Test: `TestInvalidConfigFailsEveryRequest` in `kv/adapter`.
