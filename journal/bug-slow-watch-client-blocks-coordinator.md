# One slow client's watches fail other callers' reads

State: open.

Found by a model testing watches and change feeds. An application server with 12,000 watches of changing cards of 4 KiB had a link of 2 MB/s. 83 of 388, 13 of 333 and 71 of 356 small reads of another caller failed, in one run with "limit of 8192 calls". With 4,000 watches none failed.

**Suspected cause.** Each snapshot holds a call slot until it is written (`coordinator/watch.go`). A stream that waits for its turn on a slow connection never counts as stalled.

No fix has been tried yet. Idea: bound the snapshots in progress per connection, and read only once the connection can send.

**Test.** `TestReproduction/changes/slow-watch-client-blocks-coordinator` is expected to fail.
The figures above are of 0.5.0. The script showed the fault on 0.5.1 too.
