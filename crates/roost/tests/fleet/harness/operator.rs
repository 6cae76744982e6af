//! What an operator does to a whole node or fleet.

use rustix::process::Signal;

use super::{Fleet, Ran, run};

impl Fleet {
    /// Does not wait for the nodes to meet.
    pub async fn start_another(&mut self) {
        self.nodes.push(None);
        self.start_node(self.size() - 1).await;
    }

    pub async fn drain(&mut self, node: usize) {
        self.signal(node, Signal::TERM);
        assert!(self.exits_cleanly(node).await);
    }

    /// Runs a node with only these flags and no keys, for a test that expects it to exit.
    pub async fn refused_start(&self, flags: &[&str]) -> Ran {
        let serve = ["serve", "--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--data=stray"];
        run(self.command(&serve).args(flags), "").await
    }

    pub async fn back_up_into(&self, vault: &Self) -> Ran {
        let [to, endpoint] =
            ["ROOST_BUCKET", "ROOST_ENDPOINT"].map(|it| vault.setting(it).unwrap());
        self.roost(&["backup", "--to", &to, "--to-endpoint", &endpoint]).await
    }

    /// Makes the backup here a fleet in which no node has run, as the backups of earlier releases are.
    pub async fn restore_in_place(&self) {
        self.roost(&["backup", "restore", "--to", &self.setting("ROOST_BUCKET").unwrap()])
            .await
            .ok();
    }

    /// One of the fleet's objects, as the latest generation of the backup in `bucket` has it.
    pub async fn backed_up(&self, bucket: &str, key: &str) -> Option<Vec<u8>> {
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("object");
        self.roost(&["backup", "get", key, file.to_str().unwrap(), "--bucket", bucket]).await.ok();
        std::fs::read(file).ok()
    }
}
