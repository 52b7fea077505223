# `import` accepted `null` members and corrupt UTF-16

State: fixed.

- **Found by** a model testing the backup tools.
- **Symptom.** `"value":null` beside another member became an empty value, and an unpaired surrogate became U+FFFD.
- **Cause.** The JSON library decodes `null` as an absent member, and the UTF-16 decoder substitutes.
- **Fix.** A line that contains `null` is checked for such members, which parses it twice. UTF-16 is validated before it is decoded.
- **Tests.** `TestImportNamesTheInvalidLineAndWritesNothing`, `TestParserRefusesInvalidUTF16`.
