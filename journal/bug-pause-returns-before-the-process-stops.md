# A paused node of a test cluster could still answer

State: fixed.

Found by CI. `TestSilentInitialNodeDoesNotHideAnAddedNode` failed once, because the node that it had just paused answered a status request.

**Cause.** `Node.Pause` returned when it had sent SIGSTOP. The kernel stops a process only once one of its threads has taken the signal, which a busy host delays.

**Fix.** On Linux, `Pause` waits until the whole process has stopped. The failed test is unchanged.

**Test.** `TestPauseReturnsOnceTheProcessHasStopped`.
