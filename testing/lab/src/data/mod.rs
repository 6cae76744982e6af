//! What the databases are called and what they hold.
//!
//! All of it follows from the workload's seed, so the seeder, the clients and the checker agree
//! on it without keeping any of it.

mod database;
mod model;
mod recipe;
pub mod sql;
mod text;

use roost_format::DatabaseName;
use roost_protocol::placement::Placement;

pub use database::database_file;
pub use model::{Digest, Model};
pub use recipe::{Recipe, checksum};

use crate::history::DatabaseId;
use crate::workload::Workload;

/// The names of a workload's databases.
pub struct Names<'a> {
    workload: &'a Workload,
    first_fleet: Placement,
}

impl<'a> Names<'a> {
    /// `nodes` begins with the names of the first fleet, on which `on_node` depends.
    pub fn new<S: AsRef<str>>(workload: &'a Workload, nodes: &[S]) -> anyhow::Result<Self> {
        let wanted = workload.fleet.nodes;
        anyhow::ensure!(nodes.len() >= wanted, "the workload needs {wanted} nodes");
        Ok(Self { workload, first_fleet: Placement::new(&nodes[..wanted]) })
    }

    pub fn of(&self, id: DatabaseId) -> DatabaseName {
        let group = &self.workload.groups[usize::from(id.group)];
        let plain = format!("{}-{}", group.name, id.number);
        let valid = |name: String| name.parse().expect("a group's name is valid and short");
        let Some(node) = group.on_node else { return valid(plain) };
        (0u32..)
            .map(|salt| valid(format!("{plain}.{salt}")))
            .find(|name| self.first_home(name) == node)
            .expect("every node is home to some names")
    }

    /// The database's home before any fault.
    fn first_home(&self, name: &DatabaseName) -> usize {
        self.first_fleet.home(name).expect("a fleet has a node")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pinned_group_has_its_home_on_its_node() {
        let workload = Workload::parse(include_str!("../../../../workloads/freeze.toml")).unwrap();
        let nodes: Vec<String> = (0..12).map(|node| format!("n{node}")).collect();
        let names = Names::new(&workload, &nodes).unwrap();
        for number in 0..100 {
            assert_eq!(names.first_home(&names.of(DatabaseId { group: 0, number })), 0);
        }
    }
}
