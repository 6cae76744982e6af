//! Running the client commands, and reaching into a fleet's bucket.

use std::process::Stdio;

use roost_format::keys::{Layout, Shard};
use roost_host::{CloudBucket, Handles};
use roost_layout as layout;
use roost_node::world::{Bucket, Condition, Put, Runtime};
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use super::{Fleet, PATIENCE, roost};

#[derive(Debug)]
pub struct Ran {
    pub exit: i32,
    pub out: String,
    pub err: String,
}

impl Ran {
    #[track_caller]
    pub fn ok(self) -> String {
        assert_eq!(self.exit, 0, "{self:?}");
        self.out
    }

    #[track_caller]
    pub fn fails(self, exit: i32, saying: &str) -> Self {
        assert!(self.exit == exit && self.err.contains(saying), "{self:?}");
        self
    }

    pub fn json_lines(&self) -> Vec<Value> {
        self.out.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.ok()).unwrap()
    }
}

pub async fn run(command: &mut Command, input: &str) -> Ran {
    let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = piped.spawn().unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).await.unwrap();
    let output = tokio::time::timeout(PATIENCE, child.wait_with_output()).await.unwrap().unwrap();
    let [out, err] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    Ran { exit: output.status.code().unwrap(), out, err }
}

impl Fleet {
    /// It is told of the nodes that are running and of the bucket, and runs in the fleet's directory.
    pub fn command(&self, args: &[&str]) -> Command {
        let urls: Vec<_> =
            self.nodes.iter().flatten().map(|it| format!("http://{}", it.address)).collect();
        let mut command = roost();
        command.args(args).envs(self.store_settings("operator")).current_dir(self.directory.path());
        command.envs((!urls.is_empty()).then(|| ("ROOST_URL", urls.join(","))));
        command
    }

    pub async fn roost(&self, args: &[&str]) -> Ran {
        run(&mut self.command(args), "").await
    }

    /// These words, with the admin's token if the fleet has keys.
    pub async fn operate(&self, words: &str) -> Ran {
        let mut command = self.command(&words.split(' ').collect::<Vec<_>>());
        command.envs(self.keys.as_ref().map(|keys| ("ROOST_TOKEN", &keys.admin_token)));
        run(&mut command, "").await
    }

    pub fn file(&self, name: &str) -> std::path::PathBuf {
        self.directory.path().join(name)
    }

    pub fn setting(&self, name: &str) -> Option<String> {
        self.store_settings("operator")
            .into_iter()
            .find(|(it, _)| it == name)
            .map(|(_, value)| value)
    }

    pub fn objects(&self) -> Objects {
        self.objects_at(&self.setting("ROOST_BUCKET").unwrap())
    }

    pub fn objects_at(&self, location: &str) -> Objects {
        let endpoint = self.setting("ROOST_ENDPOINT");
        Objects(
            CloudBucket::new(location.parse().unwrap(), endpoint.as_deref(), Handles::shared())
                .unwrap(),
        )
    }
}

/// It takes and gives keys as `roost_format::keys` spells them, whatever the fleet's layout.
pub struct Objects(pub CloudBucket);

impl Objects {
    /// The keys that a [selector](roost_layout::selects) picks out.
    pub async fn keys(&self, selector: &str) -> Vec<String> {
        let stored = self.0.list(Runtime::Log, "", None).await.unwrap();
        let keys = stored.iter().map(|key| Layout::key_of(key).0.into_owned());
        let mut keys = Vec::from_iter(keys.filter(|key| layout::selects(selector, key)));
        keys.sort();
        keys
    }

    /// As the bucket has it. Tests damage `fleet`, so the layout is told by the first key, which is in a shard if any is.
    pub async fn stored_key(&self, key: &str) -> String {
        let has_shards = Shard::of(key).is_some() && {
            let first = self.0.list_page(Runtime::Log, "", None, 1).await.unwrap();
            first.iter().any(|it| Layout::key_of(it).1 == Layout::HashFirst)
        };
        if has_shards { Layout::HashFirst } else { Layout::KindFirst }.stored(key).into()
    }

    pub async fn get(&self, key: &str) -> Option<Vec<u8>> {
        let key = self.stored_key(key).await;
        self.0.get(Runtime::Log, &key, None).await.unwrap().map(|object| object.bytes.into())
    }

    /// `None` removes it.
    pub async fn set(&self, key: &str, bytes: Option<Vec<u8>>) {
        let key = &self.stored_key(key).await;
        let Some(bytes) = bytes else {
            return self.0.delete(Runtime::Log, vec![key.into()]).await.unwrap();
        };
        let found = self.0.get(Runtime::Log, key, None).await.unwrap();
        let when = found.map_or(Condition::Absent, |found| Condition::Matches(found.version));
        assert!(matches!(self.0.put(Runtime::Log, key, bytes.into(), when).await, Put::Won(..)));
    }

    /// Every key, with its bytes.
    pub async fn all(&self) -> Vec<(String, Option<Vec<u8>>)> {
        let with_bytes = async |key: String| (key.clone(), self.get(&key).await);
        let mut all = Vec::new();
        for key in self.keys("").await {
            all.push(with_bytes(key).await);
        }
        all
    }
}
