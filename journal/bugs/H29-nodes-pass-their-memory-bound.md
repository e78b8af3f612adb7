# H29: a node passed its bound on memory

The bound is the cache plus 1 GiB. Five causes were found in 0.5.0, and each has its page:

- [A machine kept the buffers of its largest call](H29-machines-keep-their-buffers.md).
- [Subscriptions and filters were outside the budget](H29-subscriptions-are-not-counted.md).
- [A waiting request took three times what it counted for](H29-requests-count-for-too-little.md).
- [Nothing bounded the code that running calls held](H29-calls-hold-much-code.md).
- [A page counted only its reply](H29-short-pages-of-large-blocks.md).

A follower that lacks CPU in an overload was not measured again.
