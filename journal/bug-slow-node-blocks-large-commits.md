# One slow link delays large commits to healthy nodes

State: open.

Found by a model testing overload, memory and scale. A client's link to one node fell to 2 MB/s, while the client sent it 8 commits of 1 MiB per second. Its commits of 100 KB to other nodes took a median of 6.0, 5.9 and 6.5 s instead of 6 ms. With the slow commits on a second client they took 5 ms.

**Suspected cause.** All commits of 64 KiB or more share one FIFO budget of 32 MiB (`writerhost/call.go`), which those to the slow node hold until their deadlines.

No fix has been tried yet. Idea: limit the part of that budget which waits for one node.

**Test.** `TestReproduction/limits/slow-node-blocks-large-commits` is expected to fail.
The figures are of 0.5.0. The script needs an idle machine, and has not run on 0.5.1.
