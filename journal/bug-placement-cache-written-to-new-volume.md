# A running node wrote its placement table to a replacement volume

State: fixed.

- **Found** by a model testing recovery. An empty volume was mounted under a node with a failed disk. The next start refused it, because it contained only `placement`.
- **Cause.** The cache was written by path, without the checks of the mount and the identity file. The store's own files were changed by path too, with a check only every 0.5 s:
  log segments, table files, the reserve, `retained-N`, `damaged-N` and `history-ids.json`.
- **Fix.** The cache is written only after both checks. The store's file system (`pinnedFS`) checks the mount before it creates, links, renames or deletes any file.
  A mount between a check and its operation remains undetected.
- **Cost.** Two `stat` calls per such operation, and none per write to an open file.
- **Tests.** `TestPlacementIsNotCachedOnAnotherVolume`, `TestNodeModifiesNoFileOfAnotherVolume`.
