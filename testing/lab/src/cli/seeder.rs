//! Seeding by another build's lab, for nodes that cannot read this build's stored format.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::progress::Step;
use crate::seed::Destination;
use crate::workload::{Group, Sizes, Workload};

pub fn seed_with(lab: &Path, workload: &Workload, destination: &Destination) -> Result<()> {
    let step = Step::uncounted("Seed");
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, databases_only(workload))?;
    let mut command = Command::new(lab);
    command.arg("seed").arg(file.path());
    // A flag, since a seed may be larger than a TOML integer.
    command.arg(format!("--seed={}", workload.seed));
    command.arg(format!("--bucket={}", destination.url));
    command.args(destination.endpoint.iter().map(|endpoint| format!("--endpoint={endpoint}")));
    let output = command.output().with_context(|| format!("running {}", lab.display()))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{} could not seed: {complaint}", lab.display());
    step.done(format_args!("by {}", lab.display()));
    Ok(())
}

/// A workload file with the same databases and no load, in fields that every lab has had.
fn databases_only(workload: &Workload) -> String {
    let sizes =
        |Sizes { min, median, max }| format!("{{ min = {min}, median = {median}, max = {max} }}");
    let mut lines = vec![
        "name = 'seed'\nseed = 0\nwarmup_s = 0\nduration_s = 1".to_owned(),
        format!("fleet.nodes = {}", workload.fleet.nodes),
    ];
    for Group { name, stored, active, size_kb, payload_bytes, on_node, .. } in &workload.groups {
        lines.push(format!("[[group]]\nname = '{name}'\nstored = {stored}\nactive = {active}"));
        lines.push(format!("size_kb = {}", sizes(*size_kb)));
        lines.push(format!("payload_bytes = {}", sizes(*payload_bytes)));
        lines.extend(on_node.map(|node| format!("on_node = {node}")));
    }
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::{Names, Recipe, database_file};
    use crate::fleet::node_name;
    use crate::history::DatabaseId;

    #[test]
    fn the_file_for_another_lab_gives_the_same_databases() {
        let whole = Workload::parse(include_str!("../../../../workloads/freeze.toml")).unwrap();
        let mut stripped = Workload::parse(&databases_only(&whole)).unwrap();
        stripped.seed = whole.seed;
        let nodes = Vec::from_iter((0..whole.fleet.nodes).map(node_name));
        for group in 0..3 {
            let last_database = |workload: &Workload| {
                let id =
                    DatabaseId { group, number: workload.groups[usize::from(group)].stored - 1 };
                let name = Names::new(workload, &nodes).unwrap().of(id);
                (name, database_file(&Recipe::new(workload, id)).unwrap())
            };
            assert!(last_database(&stripped) == last_database(&whole), "group {group}");
        }
    }
}
