# log_is_not_by_epoch: the log's prefix is named for a node's term

**Status:** open. **Kind:** a departure from the requirements. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** The requirements ask for each database's log under a prefix that is named for its epoch.

**Cause.** [By design](../baseline.md): the databases of a node share one log.

**Test.** `each_epoch_of_a_database_is_logged_under_a_prefix_of_its_own`, in the simulator, is expected to fail. The departure changes no answer.
