# Where the time goes on nine machines: 0.7.0 against 0.6.0

## The question

One 32-core machine carries nine nodes to about 30,000 `checkout` a second, with no network between them. So it cannot say:

1. At 20,000 and 60,000 a second, which stages hold a payment, how far is each from its limit, and what do the machines do meanwhile?
2. Where does each build stop, and what binds there?
3. Do stock clients, which estimate every payment, now reach 20,000 a second?
4. What does an overload leave of the best rate, and how soon is p99 back?

The smallest cluster that answers is the nine-machine test: nine machines of 8 vCPUs, and one for the load. A second one for the load stands by, since other tenants can take half of a machine.
