# Checked results on nine machines

## The question

One 32-core machine carries nine nodes to about 25,000 `checkout` a second, so it cannot say:

1. What does waiting for every share's check add to p99, at 20,000 and at 60,000 a second, against 0.4.0 on the same machines?
2. What is the other followers' p99 at 40,000, with one killed, frozen or starved?
3. Which stage binds now that the audit by whole blocks is gone?

The smallest cluster that answers is the nine-machine test: nine machines of 8 vCPUs, and one for the load.
