//! The tokens of a workload that has tenants. `roost token` makes them, as it would for an operator.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use http::HeaderValue;

use crate::workload::Workload;

/// A token outlives the load by this much, which leaves time for seeding and for the read-back.
const SPARE_LIFE_S: u64 = 3 * 3_600;

/// Values for the `Authorization` header. The default, for a fleet without keys, has none.
#[derive(Clone, Default)]
pub struct Tokens {
    admin: Option<HeaderValue>,
    by_group: BTreeMap<String, HeaderValue>,
}

impl Tokens {
    /// Each group gets a token for the prefix of its databases' names, with its tenant if it has one.
    pub fn sign(workload: &Workload, roost: &Path, private_key: &Path) -> Result<Self> {
        let life = format!("--expires-in={}s", workload.length().as_secs() + SPARE_LIFE_S);
        let create = |claims: &[String]| {
            let mut command = Command::new(roost);
            command.args(["token", "create", &life, "--key"]).arg(private_key).args(claims);
            anyhow::Ok(HeaderValue::try_from(format!("Bearer {}", output_of(&mut command)?))?)
        };
        let mut by_group = BTreeMap::new();
        for (group, tenant) in workload.tenants() {
            let mut claims = vec![format!("--prefix={group}-")];
            claims.extend(tenant.map(|tenant| format!("--tenant={tenant}")));
            by_group.insert(group.to_owned(), create(&claims)?);
        }
        Ok(Self { admin: Some(create(&["--admin".into()])?), by_group })
    }

    /// For watching the fleet and reading it back.
    pub fn admin(&self) -> Option<&HeaderValue> {
        self.admin.as_ref()
    }

    pub fn of_group(&self, group: &str) -> Option<&HeaderValue> {
        self.by_group.get(group)
    }
}

pub fn generate_keys(roost: &Path, private_key: &Path, public_key: &Path) -> Result<()> {
    let mut command = Command::new(roost);
    command.args(["token", "keygen", "--key"]).arg(private_key).arg("--keys").arg(public_key);
    output_of(&mut command).map(drop)
}

fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("running {command:?}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed: {complaint}");
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}
