# A usage error printed a value

State: fixed.

Found by a model auditing what errors contain. `jubilee put key my secret` printed `unexpected argument secret`. A value with leading dashes was printed as an unknown flag.

**Cause.** The parser's errors were passed on unchanged.

**Fix.** Once a command is selected, these errors give the argument's position and the parser's suggestion. That also covers a store URL without `--store`.
A misspelled command is still named. The values of flags were [a separate bug](bug-missing-flag-value-prints-password.md).

**Cost.** A misspelled flag is identified by its position.

**Test.** `TestUsageErrorsDoNotRepeatValues`.
