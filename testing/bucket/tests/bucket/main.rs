//! The bucket from outside, mostly through `object_store`, as nodes see it.

mod atomicity;
mod command;
mod faults;
mod limits;
mod objects;
mod restart;
mod rig;
mod spread;
