# H: twice the fee is not enough for a payment that viem has had filled in
Status: open

Found by the tester of the last fixes. viem sent two payments at once with a given gas, from payers who had exactly twice the fee left for the second. 9 and 10 of 40 were refused for `insufficient funds`.
None was with 2.4 times the fee, or on 0.3.0. Nothing is paid wrongly.

**Cause.** [The bound of twice the fee](W2-ten-receipts-for-one-payment.md) leaves no room for the fifth that viem adds.

**To try.** Bound it at 1.5 times. No fix has been tried, and there is no test yet.
