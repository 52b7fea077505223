# Bugs in configuration, the API and the command line

| Symptom | Cause | Regression test |
|---|---|---|
| A day-old transaction ID committed on a new cluster. | The agent stored its first idHorizon only after one collection interval. It now raises the horizon when it meets such an ID. | `TestOldAndFutureIDsAreOutOfRange` |
| `jubilee put key $'a\xffb'` stored `a\uFFFDb`, and a key with an invalid byte was accepted. | kong replaces invalid UTF-8 in string arguments. Such arguments are now refused. | `TestUsageErrorsNameTheArgument` |
| `shard_count: 2.000`, `shard_count: 015` and `id: 3.5` were accepted. | The YAML decoder truncates floats and reads a leading zero as octal. Only plain decimal integers are accepted now. | `TestParseErrorsNameFieldAndValue` |
| An ID that expired after its Commit message was sent would get `out_of_range` (found by reading the code). | The library reports both cases as `ErrIDOutOfRange`. | `TestIDThatExpiresAfterCommitWasSentIsUnknown` |
| One 32 MiB request made a coordinator allocate 1.3 GB. | Millions of empty writes were decoded before any limit on their number applied. | `TestTooManyElementsAreRefusedBeforeDecoding` |
