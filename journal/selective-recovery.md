# Recovering some keys from a backup

`restore` needs an empty cluster, so recovering one board needed a second cluster of the full size. `export --from-backup --prefix` reads the backup alone.

An export must bound its transaction IDs (S10), or a retry could apply an imported transaction again in another cluster. A backup lists those IDs at the end of each shard file, and an export has the bound in its first line.

| Option | Verdict |
|---|---|
| Read the backup twice | Twice the time, for 20 TB. |
| Skip from block header to block header, and decode only the last blocks | One small read per block, which is slow on object storage, and a second reader of the format. |
| Put the bound in the last line | Chosen. `import` already accepts it in any line. A stream that ends early lacks it, so `import` refuses that file unless it gets `--source`. |

Keys are sorted within a shard file, so a prefix could end the reading early. That would skip the IDs and the verification of the rest, and on average save only half.

The agent's bound alone is not enough: IDs from a fast clock are listed one by one, above it. `TestExportOfBackupBoundsIDsAheadOfItsTime` fails without them.
