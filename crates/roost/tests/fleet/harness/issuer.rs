//! Keys and tokens, made as an operator makes them.

use std::path::{Path, PathBuf};
use std::process::Output;

use tempfile::TempDir;

use super::roost;

/// A directory with `roost.key` and `roost.pub`.
pub struct Issuer(TempDir);

impl Issuer {
    pub async fn new() -> Self {
        let issuer = Self(tempfile::tempdir().unwrap());
        assert!(issuer.run("keygen").await.status.success());
        issuer
    }

    pub fn directory(&self) -> &Path {
        self.0.path()
    }

    pub fn keys_file(&self) -> PathBuf {
        self.directory().join("roost.pub")
    }

    /// `roost token`, with these words after it.
    pub async fn run(&self, words: &str) -> Output {
        let mut command = roost();
        command.current_dir(self.directory()).arg("token").args(words.split(' '));
        command.output().await.unwrap()
    }

    pub async fn token(&self, flags: &str) -> String {
        let output = self.run(&format!("create {flags}")).await;
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }
}
