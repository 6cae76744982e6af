//! Builds the library that the lab preloads into a node whose wall clock is to jump.

use std::path::PathBuf;

const SOURCE: &str = "src/fleet/clock_shim.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let out_dir = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let status = cc::Build::new()
        .get_compiler()
        .to_command()
        .args(["-shared", "-fPIC", SOURCE, "-ldl", "-o"])
        .arg(out_dir.join("clock_shim.so"))
        .status()
        .expect("a C compiler is installed");
    assert!(status.success(), "{SOURCE} did not compile");
}
