# Do the load machines limit 1,000 clients?

## Questions

[The earlier rehearsals](zones-on-42-machines.md) left three questions that need separate machines:

1. Do 1,000 clients still fail when 16 load VMs run them instead of 8?
2. Which nodes cause the refusals at twice the load, and is that a node's own queue or its host?
3. Where does a two-core node's CPU go at 750 transactions/s, with 80 and with 1,000 clients?
