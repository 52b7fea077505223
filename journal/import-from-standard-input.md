# Import from standard input

`import` refused a pipe, so `psql ... | jubilee import -` needed a file in between.

An import reads its input twice. The first pass makes an invalid line write nothing, and finds `id_horizon` and the digest that names the progress item.

| Option | Result |
|---|---|
| Load while reading | It needs no disk, but a bad line leaves half an import, and there is no digest for `--resume`. Not built. |
| Copy to an unlinked temporary file | Chosen. Every promise of a file holds, and a killed process leaves no data behind. It needs the input's size in `TMPDIR`; gzip stays compressed there. |

A pipe does not tell whether its producer failed. Plain text that ends between two lines is imported, whereas truncated gzip and [a truncated export](bug-truncated-pipe-imports-partly.md) are refused.

`export - | import -` of 450,000 items worked on real processes. Test: `TestImportFromStreamValidatesFirstAndResumes`.
