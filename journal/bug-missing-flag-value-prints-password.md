# A flag without its value printed the next argument

State: fixed.

Found by a model testing the command line. With an empty `$DIR`, `jubilee init --output-dir $DIR --store=postgres://user:SECRET@host/db` printed the password.

**Cause.** Only the parser's errors for unexpected arguments were redacted. Those of its decoders, enumerations and environment variables repeat their input too.

**Fix.** They now name the parameter and what it expects. Of a decoder's error, only known parts are kept. A misspelled command is named only if it is a
lowercase word. `put key -5` mentions `--`.

**Cost.** A value that cannot be parsed is no longer shown.

**Test.** `TestUsageErrorsDoNotRepeatValues`, `TestUsageErrorsDoNotRepeatEnvironmentVariables`.
