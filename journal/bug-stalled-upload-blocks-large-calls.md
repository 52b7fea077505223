# One stalled upload blocked all large calls of a coordinator

State: fixed.

Found by a model testing the clients.

## Symptom

An application stalled with 8 commits of 1 MiB partly sent. Every call of 512 KiB or more was then refused for 10 minutes.

## Cause

Each message of unknown size was charged 16 MiB, and a stream had no read deadline within a message.

## Fix

A message is charged the length in its envelope. While it holds that share, it gets no further read after 60 s, and
[the rule for stalled transfers](bug-paused-reader-exhausts-coordinators.md) applies to it.

## Test

`TestStalledUploadYieldsToALargeCall`, `TestUploadHoldsOnlyTheSizeOfItsMessage`. On real processes, no call of another caller failed.
