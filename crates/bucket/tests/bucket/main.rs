//! The bucket from outside, mostly through `object_store`, as nodes see it.

mod objects;
mod rig;
