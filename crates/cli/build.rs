//! Refuses a build whose allocator would take a node past its memory bound. See `crates/heap`.

const FLAG: &str = "-DMI_ENABLE_LARGE_PAGES=0";

fn main() {
    // Cargo reads `.cargo/config.toml` from the working folder, not from beside the manifest.
    // `cargo install --git` reads none.
    for name in ["HOST_CFLAGS", "TARGET_CFLAGS"] {
        println!("cargo::rerun-if-env-changed={name}");
        assert!(
            std::env::var(name).is_ok_and(|flags| flags.contains(FLAG)),
            "run cargo in the source's folder, or set HOST_CFLAGS and TARGET_CFLAGS to {FLAG}"
        );
    }
}
