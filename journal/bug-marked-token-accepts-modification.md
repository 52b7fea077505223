# A modified TypeScript export was accepted

State: fixed.

- **Found** by a model testing the second attempt at [typescript-exports-retired-element](bug-typescript-exports-retired-element.md) on real processes.
- **Symptom.** Of 202 changes of one character in an export with a doubled period, 94 were accepted. On old copies of all disks, they read the old value, where the intact token failed.
- **Cause.** `Parse` omitted the superseded elements of such a token that no key authenticated. It cannot distinguish a retired key from a modification, or from another cluster's key.
- **Fix.** That attempt is reverted, so a key of the cluster must have signed every element. A checksum would not suffice: the client has no key, and would also compute it over a token that was modified before the merge.
- **Cost.** The earlier bug was open again, until a list of the retired keys fixed it.
- **Test.** `TestEveryModificationOfJoinedElementsIsRefused`.
