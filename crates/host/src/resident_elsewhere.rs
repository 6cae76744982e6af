//! Only Linux can say which reads would wait, so elsewhere all go to the threads of the disk.

use std::fs::File;
use std::io;
use std::path::Path;

pub enum Medium {}

impl Medium {
    pub fn prepare(_: &File) -> Option<Self> {
        None
    }
}

pub fn is_in_memory(_: &File) -> bool {
    false
}

pub enum Resident {}

impl Resident {
    pub fn open(_: &Path, medium: Medium) -> io::Result<Self> {
        match medium {}
    }

    pub fn read(&self, _: u64, _: &mut [u8]) -> bool {
        match *self {}
    }
}
