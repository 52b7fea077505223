# Released tests that changed after 0.4.0

Most entries name the tests that their change replaced. This one has the others.

| Test | Change |
|---|---|
| `TestReadmeListsExactlyTheOpenBugsWithTheirTests` | Now `TestKnownIssuesPageListsExactlyTheOpenBugsWithTheirTests`, since the table moved. It also fails if its pattern matches no row. |
