# An interrupted `rotate finish` could not be repeated

State: fixed.

- **Found by** a model testing the operator's tools.
- **Symptom.** After a kill that followed the step's last change, the repetition was refused as out of order. No run named the file to copy, so the hosts kept accepting the retired credential.
- **Cause.** The files of a finished rotation equal those before one. `certificates switch` had the same window.
- **Fix.** A file lists the step's changes from before the last one until the command has printed them. While it exists, a repetition prints them again.
- **Rejected.** Accepting every repeated `finish`: an operator who runs only that step would take a leaked credential for retired.
- **Test.** `TestStepsOutOfOrderChangeNothing` repeats each step before its report.
