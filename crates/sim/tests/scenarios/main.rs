//! Stories on the simulator that pin one behaviour each. Every checker runs beneath all of them.

mod absence;
mod backlog;
mod copies;
mod cost;
mod damage;
mod deletion;
mod dialling;
mod disks;
mod failover;
mod garbage;
mod garbling;
mod health;
mod large;
mod memory;
mod newer;
mod overlaps;
mod partitions;
mod parts;
mod quarantine;
mod ring;
mod scans;
mod stage;
mod successors;
mod sweeps;
mod tenants;
mod transfers;
