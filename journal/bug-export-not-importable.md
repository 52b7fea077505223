# `import` refused the export of a legal item

State: fixed.

- **Found by** a model testing the backup tools.
- **Symptom.** An item of 7.1 MB became a line of 84 MB, above the limit of 64 MiB.
- **Cause.** A name with a field and a counter counts once toward the item, but is written twice, with up to 6 bytes per byte.
- **Fix.** The limit is 14 times the largest item, 112 MiB. The bound on the parsed items that wait for a commit rises with it, to 224 MiB.
- **Tests.** `TestLineLimitAdmitsLargestItem`.
