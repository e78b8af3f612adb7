# shellcheck shell=bash
# Sourced by every script: strict mode, the repository's root as the working folder, and shared
# steps. Each `need_` step does nothing when what it installs is already there.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
PATH="$HOME/.cargo/bin:$PATH"
target=${CARGO_TARGET_DIR:-$PWD/target}

# Every test shares one build. A planted bug does nothing until a test names it.
# shellcheck disable=SC2034 # For the caller.
test_build=(--workspace --locked --features "forewarn/planted-bugs,forewarn-conformance/planted-bugs")

say() { printf '\n== %s\n' "$*" >&2; }

# Runs each of these commands to its end, and fails if any did. With cores to spare they run at
# once: the first prints as it goes, and each other one when it has ended.
side_by_side() {
    local job logs failed=()
    local -A pids
    logs=$(mktemp -d)
    if (($(nproc) >= 8)); then
        for job in "${@:2}"; do
            "$job" >"$logs/${job##*/}" 2>&1 &
            pids[$job]=$!
        done
    fi
    for job; do
        # In the background, since `set -e` does not hold in a function that `||` follows.
        [[ -v pids[$job] ]] || { "$job" & pids[$job]=$!; }
        wait "${pids[$job]}" || failed+=("$job")
        [[ ! -f $logs/${job##*/} ]] || cat "$logs/${job##*/}"
    done
    rm -r "$logs"
    ((${#failed[@]} == 0)) || { say "Failed: ${failed[*]}" && return 1; }
}

as_root() {
    if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# Installs the Debian packages that are missing. Elsewhere it only names them.
need_packages() {
    if ! command -v apt-get >/dev/null; then
        echo "This is not Debian; assuming the equivalents of: $*" >&2
        return
    fi
    local package missing=()
    for package; do
        [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
            missing+=("$package")
    done
    ((${#missing[@]})) || return 0
    say "Installing ${missing[*]}"
    as_root apt-get update -qq
    as_root env DEBIAN_FRONTEND=noninteractive \
        apt-get install -qq --no-install-recommends "${missing[@]}" >/dev/null
}

# Whether version $1 is $2 or later.
at_least() { [[ -n $1 ]] && printf '%s\n' "$2" "$1" | sort --check=quiet --version-sort; }

# A C compiler, and a Rust as new as Cargo.toml asks: the one here, Debian's, or rustup's.
need_rust() {
    local wanted offered
    wanted=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
    need_packages build-essential ca-certificates
    at_least "$(rustc --version 2>/dev/null | cut -d' ' -f2)" "$wanted" && return
    if ! command -v rustup >/dev/null && command -v apt-get >/dev/null; then
        as_root apt-get update -qq
        offered=$(LC_ALL=C apt-cache policy rustc-web | sed -n 's/ *Candidate: \([0-9]\)/\1/p')
        if at_least "$offered" "$wanted"; then
            need_packages rustc-web cargo-web rustfmt-web rust-web-clippy
            return
        fi
    fi
    say "Installing Rust $wanted with rustup"
    if ! command -v rustup >/dev/null; then
        need_packages curl
        curl --proto '=https' --tlsv1.2 -sSf https://sh.rustup.rs | sh -s -- -y --default-toolchain "$wanted"
    fi
    rustup toolchain install "$wanted"
    export RUSTUP_TOOLCHAIN=$wanted
}

# Node.js and npm, from Debian unless they are already on the path.
need_node() {
    command -v npm >/dev/null || need_packages nodejs npm
}

# Installs the npm packages of folder $1, unless they are newer than its lock file.
need_npm_packages() {
    need_node
    [[ $1/node_modules/.package-lock.json -nt $1/package-lock.json ]] ||
        npm ci --prefix "$@" --no-audit --no-fund --loglevel error
}

need_nextest() {
    cargo nextest show-config version >/dev/null 2>&1 && return
    say "Installing cargo-nextest"
    cargo install --locked "cargo-nextest@$(sed -n 's/^nextest-version = "\(.*\)"/\1/p' .config/nextest.toml)"
}

# Puts the Python packages of a requirements file on the path, in an environment under target/.
need_python() {
    local environment=$target/python
    python3 -c 'import ensurepip' 2>/dev/null || need_packages python3 python3-venv
    [[ -x $environment/bin/pip ]] || python3 -m venv "$environment"
    "$environment/bin/pip" install --quiet --disable-pip-version-check --requirement "$1"
    PATH="$environment/bin:$PATH"
}

# Unpacks Debian's package $1 under target/, since installing it would start a server.
unpack_package() {
    say "Unpacking $1"
    mkdir -p "$target/unpacked"
    (cd "$target/unpacked" && apt-get download -qq "$1" && dpkg --extract ./*.deb . && rm ./*.deb)
}

need_promtool() {
    PATH="$PATH:$target/unpacked/usr/bin"
    command -v promtool >/dev/null && return
    as_root apt-get update -qq
    local package=prometheus
    [[ -z $(apt-cache search --names-only '^promtool$') ]] || package=promtool
    unpack_package "$package"
}

need_haproxy() {
    PATH="$PATH:/usr/sbin:$target/unpacked/usr/sbin"
    haproxy -v >/dev/null 2>&1 && return
    as_root apt-get update -qq
    local libraries
    mapfile -t libraries < <(LC_ALL=C apt-cache depends haproxy | awk '$1 == "Depends:" && $2 ~ /^lib/ { print $2 }')
    need_packages "${libraries[@]}"
    unpack_package haproxy
}

# SeaweedFS, the S3 server of the archive's tests. Debian lacks it, so it comes from conda-forge.
# Fails if it is not here, and nor is micromamba.
has_seaweedfs() {
    local prefix=$target/seaweedfs
    PATH="$PATH:$prefix/bin"
    command -v weed >/dev/null && return
    command -v micromamba >/dev/null || return
    say "Installing SeaweedFS"
    micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge seaweedfs || exit
}

# Sets PONDER_NODE to Node.js 22.12 or later, which Ponder needs and Debian lacks, so it may come
# from conda-forge. Fails if it is not here, and nor is micromamba.
has_ponders_node() {
    local prefix=$target/node22
    PONDER_NODE=$(command -v node)
    if ! at_least "$(node --print process.versions.node)" 22.12; then
        PONDER_NODE=$prefix/bin/node
        if [[ ! -x $PONDER_NODE ]]; then
            command -v micromamba >/dev/null || return
            say "Installing Node.js 22"
            micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge 'nodejs>=22.12,<23' || exit
        fi
    fi
    export PONDER_NODE
}

need_clients() {
    need_haproxy
    need_packages openssl
    need_python tests/clients/requirements.txt
    [[ -n ${CHROMIUM:-} ]] || command -v chromium >/dev/null || need_packages chromium
    need_npm_packages tests/clients/tools --ignore-scripts
    need_npm_packages tests/clients --ignore-scripts
    need_npm_packages contracts/published
    has_ponders_node || say "Skipping the test of Ponder. It needs Node.js 22.12 on the path, or micromamba"
}

# With the client libraries, whose types they check against.
need_linters() {
    need_rust
    command -v shellcheck >/dev/null || need_packages shellcheck
    need_npm_packages scripts/linters --ignore-scripts
    need_npm_packages tests/clients --ignore-scripts
    need_python tests/clients/requirements.txt
    need_python scripts/linters/requirements.txt
}

build_release() {
    need_rust
    say "Building (several minutes the first time)"
    cargo build --release --locked --package forewarn
    forewarn=$target/release/forewarn
}

# Starts `$forewarn devnet` in the folder $1, with the other arguments as its flags, and returns
# once it is ready. Sets `followers` to their URLs. The caller runs stop_cluster when it exits.
start_cluster() {
    local line output
    exec {output}< <(exec "$forewarn" devnet --dir "$@")
    cluster_pid=$!
    while IFS= read -r line <&"$output" || exit 1; do
        echo "$line"
        [[ $line != "The cluster is ready"* ]] || break
    done
    # shellcheck disable=SC2034 # For the caller.
    mapfile -t followers < <("$forewarn" status --dir "$1" | awk '$2 == "follower" { print "http://" $NF }')
}

stop_cluster() {
    if [[ -n ${cluster_pid:-} ]] && kill "$cluster_pid" 2>/dev/null; then wait "$cluster_pid"; fi
}
