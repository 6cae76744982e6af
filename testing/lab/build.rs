//! Builds the libraries that the lab preloads into a node whose clock is to jump or disk to hang.

use std::path::PathBuf;

fn main() {
    let out_dir = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    for shim in ["clock_shim", "disk_shim"] {
        let source = format!("src/fleet/{shim}.c");
        println!("cargo::rerun-if-changed={source}");
        let status = cc::Build::new()
            .get_compiler()
            .to_command()
            .args(["-shared", "-fPIC", &source, "-ldl", "-o"])
            .arg(out_dir.join(format!("{shim}.so")))
            .status()
            .expect("a C compiler is installed");
        assert!(status.success(), "{source} did not compile");
    }
}
