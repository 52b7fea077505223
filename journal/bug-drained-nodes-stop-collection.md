# Stopped gossip neighbors stopped collection

State: fixed.

Found by a model testing the network layer.

## Symptom

With nodes 3, 5 and 6 of six drained and stopped, 379 of 600 status records remained, and two nodes had no cluster time.

## Cause

The gossip neighbors were fixed, whether or not they ran. Nodes 1 and 4 each heard one other node, and the time needs two.

## Fix

A node that leaves three requests unanswered is left out of the ring, so the running nodes stay connected. Each round also goes to one such node, so that a healed partition
is noticed. The comparison of placement tables keeps the fixed neighbors, because its safety depends on them.

## Test

`TestGossipBypassesSilentNeighbors`. On real processes, 0 of 600 records remained.
