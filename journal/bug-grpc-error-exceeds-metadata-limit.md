# A failed condition arrived as resource_exhausted

State: fixed.

- **Found** by a model testing the API with Python's gRPC, for 155 of 300 conditions with Cyrillic names of 1,024 bytes.
- **Cause.** The message quoted both names, which appear percent-encoded and again in base64. That exceeded the client's 8 KiB of metadata.
- **Fix.** An API error omits the middle of a message above 1,000 bytes. `FailedCondition` keeps the full names.
- **Tests.** `TestErrorWithTheLongestNamesFitsTheDefaultMetadataLimitOfGRPC`.
