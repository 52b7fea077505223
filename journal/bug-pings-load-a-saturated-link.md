# Clients' pings add to a saturated link

State: open.

Found by the model that reproduced [two survivors without a leader](bug-zone-loss-leaves-pair-without-leader.md). In a cluster of three nodes without relay cells, 400 clients sent up to 8,000 pings per second to a node whose link was saturated.
It had received about 5,500 requests per second before.

**Cause.** The pings of a silent node have no backoff. No fix has been tried.

**Test.** None.
