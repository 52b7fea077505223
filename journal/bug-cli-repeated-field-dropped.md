# A repeated flag lost its earlier values

State: fixed.

Found by a model testing the command line.

## Symptom

`jubilee delete acl/7 --field carl --field dave` succeeded, and left carl on the list. A repeated `--session-token` lost the history of the first token.

## Cause

The flag parser keeps the last value of a repeated scalar flag, and of a repeated key of a map flag.

## Fix

`delete --field` and `--session-token` take lists. One check after parsing refuses every other repetition, in all commands, with exit code 2.
The cost: a script can no longer override a flag by repeating it. It can set the default in the flag's environment variable.

The parser also replaced invalid UTF-8 in a variable such as `JUBILEE_FIELD`, which selected another name. That is refused too.

## Test

`TestCommandsReportWhatTheyCommitted` and `TestInvalidUTF8InAVariableIsRefused`.
