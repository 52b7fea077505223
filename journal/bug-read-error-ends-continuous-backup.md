# A brief error of the storage ended a continuous backup

State: fixed.

Found by three models testing 0.5.0. EIO from a directory for 3 s, or a proxy's plain 404, ended the process with code 2 or stored a gap. A start during an outage of S3 exited with 1. Each repeated in every run.

**Cause.** Every read error of a directory counted as invalid input. The SDK reports any 404 as `NotFound`, which counted as an absent object. Opening the backup was outside the loop that repeats steps.

**Fix.** A directory's errors are failed requests unless they concern the path. Only `NoSuchKey` means absence, and a GET confirms the 404 of a HEAD, which has no body.
The start waits through failed requests and a concurrent start. A refused credential or a missing bucket still ends it at once, since that is usually a typing error.

**Cost.** One more request for the size of an absent object.

**Tests.** `TestFailureOfTheStorageIsNotAnAbsentObject` and `TestStartOutlastsAnOutageOfTheStorage`.
