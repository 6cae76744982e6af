//! Every number by which the scheduler decides when work waits, and when it is refused.
