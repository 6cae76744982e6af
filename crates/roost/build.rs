//! Has the linker put the functions that requests run next to each other.
//!
//! A request runs about a thousand functions, which would otherwise lie on as many pages. A thread that has
//! slept must find each page again. `journal/cost-of-the-way.md` has the gain, and
//! `scripts/list-hot-functions` writes the list.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

const LIST: &str = "hot-functions.txt";

fn main() {
    println!("cargo::rerun-if-changed={LIST}");
    if variable("PROFILE") != "release" {
        return;
    }
    let functions = fs::read_to_string(LIST).expect("the list is part of the crate");
    // A function's jump tables are in a section that is named after it too.
    let gather = |kind: &str| {
        let inputs = String::from_iter(functions.lines().map(|it| format!("*({kind}.{it})\n")));
        format!("SECTIONS {{ {kind}.hot : {{\n{inputs}}} }} INSERT BEFORE {kind};\n")
    };
    let out = PathBuf::from(variable("OUT_DIR"));
    let script = out.join("hot.ld");
    fs::write(&script, gather(".text") + &gather(".rodata")).expect("the directory can be written");
    let argument = format!("-T{}", script.display());
    if links_with(&argument, &out) {
        println!("cargo::rustc-link-arg-bins={argument}");
    }
}

/// LLD and GNU ld read such a script. Gold, mold and Apple's linker do not.
fn links_with(argument: &str, out: &Path) -> bool {
    let source = out.join("probe.rs");
    fs::write(&source, "fn main() {}").expect("the directory can be written");
    let mut rustc = Command::new(variable("RUSTC"));
    rustc.arg(source).arg("--out-dir").arg(out).args(["--target", &variable("TARGET")]);
    rustc.args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    rustc.args(variable("CARGO_ENCODED_RUSTFLAGS").split_terminator('\x1f'));
    rustc.arg(format!("-Clink-arg={argument}")).output().is_ok_and(|ran| ran.status.success())
}

fn variable(name: &str) -> String {
    env::var(name).unwrap_or_else(|_| panic!("Cargo sets {name}"))
}
